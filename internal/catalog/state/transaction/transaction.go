// Package transaction has what all rules of the catalog's commands use: record writes, counters, the task queue and the audit log.
package transaction

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// Transaction is the execution of one command. A method that returns an error has written nothing:
// the error is the command's refusal. Storage errors go to View.Err and stop the member.
type Transaction struct {
	queries.View
	*AppliedState
	// OnRead is that of state.Machine.
	OnRead          func(*catalog.AuditRecord, catalog.CallID)
	Batch           *pebble.Batch
	LogIndex        uint64
	ConfirmedTime   objectlock.Time   // that of commands.Command
	Request         *commands.Request // nil for the leader's own commands
	Result          commands.Result
	IsClusterEdited bool
	// ExtraCost counts the records that a command has visited beside those that its budget counts, such as the references and the
	// name statements of one segment. From format 6 on, results depend on it.
	ExtraCost int
}

// EditCluster returns a copy of the cluster record with the next map version, which the command may
// modify, except for the elements of a placement's Groups and a group's Servers.
func (t *Transaction) EditCluster() *schema.ClusterRecord {
	if !t.IsClusterEdited {
		cluster := *t.Cluster
		cluster.Map.Version++
		cluster.Map.Groups, cluster.Map.Placements = slices.Clone(cluster.Map.Groups), slices.Clone(cluster.Map.Placements)
		t.Cluster, t.IsClusterEdited = &cluster, true
	}
	return t.Cluster
}

// HasFormat6 reports whether no voter of release 0.5.0 applies the command. Every difference from that release in what a command
// stores or returns depends on it. It ignores ClusterRecord.FormatVersion, which a leader of that release also raises.
func (t *Transaction) HasFormat6() bool { return t.Cluster.Map.HasFormat6() }

// maxExtraCost is the ExtraCost at which a command leaves its remaining work to the next one.
const maxExtraCost = 10_000

// SpendBudget returns what is left of budget after one more record or task. That is 0 once ExtraCost has reached its limit.
func (t *Transaction) SpendBudget(budget int) int {
	if t.IsOverCost() {
		return 0
	}
	return budget - 1
}

// IsOverCost reports whether ExtraCost has reached its limit. Before format 6 it has none.
func (t *Transaction) IsOverCost() bool { return t.ExtraCost >= maxExtraCost && t.HasFormat6() }

func (t *Transaction) SetRefusal(err error) {
	t.Result.Code, t.Result.Message = errcode.GetCode(err), err.Error()
}

// DeferRequest returns a refusal that is not stored, so that the request can be sent again.
func (t *Transaction) DeferRequest(code errcode.Code, format string, arguments ...any) error {
	t.Result.IsProvisional = true
	return errcode.New(code, format, arguments...)
}

func (t *Transaction) StoreRecord(key []byte, record any) {
	if value := codec.Marshal(record); !t.Cache.SetValue(key, value) {
		t.WriteValue(key, value)
	}
}

func (t *Transaction) DeleteRecord(key []byte) {
	if !t.Cache.SetValue(key, nil) {
		t.WriteValue(key, nil)
	}
}

// WriteValue deletes key if value is nil.
func (t *Transaction) WriteValue(key, value []byte) {
	if value == nil {
		t.RecordError(key, t.Batch.Delete(key, nil))
	} else {
		t.RecordError(key, t.Batch.Set(key, value, nil))
	}
}

func (t *Transaction) DeleteRange(lower, upper []byte) {
	t.RecordError(lower, t.Batch.DeleteRange(lower, upper, nil))
}
