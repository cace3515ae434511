package state

import (
	"errors"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/objectrules"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// execution is the transaction of one command, with all rules.
type execution struct{ objectrules.Rules }

// storeChanges writes the records that the transaction keeps in memory.
func (t *execution) storeChanges() {
	t.LogChangedVersions()
	t.StorePlacementHistories()
	t.CachedCounters.Flush(t.WriteValue)
	if t.IsClusterEdited {
		t.StoreRecord(schema.ClusterKey, t.Cluster)
	}
	if t.Cluster != nil {
		t.StoreRecord(schema.CountersKey, &t.Counters)
	}
}

var errUnknownOperation = errors.New("this release does not know the operation; upgrade the server")

func (t *execution) executeCommand(command *commands.Command) error {
	switch {
	case command.InitializeFormat5 != nil:
		return t.initializeCluster(command.InitializeFormat5, 5)
	case command.InitializeFormat6 != nil:
		return t.initializeCluster(command.InitializeFormat6, 6)
	case command.InitializeLegacy != nil || command.InitializeFormat4 != nil:
		t.Err = topology.NewLegacyFormatError("the catalog's log")
	case t.Cluster == nil:
		return t.DeferRequest(errcode.Unavailable, "the catalog is not initialized")
	case command.Request != nil:
		t.Request = command.Request
		t.executeOnce()
	case command.Tick != nil:
		t.StoreGroupTimers(command.GroupTimers)
		t.advanceClock(*command.Tick)
	case command.UpdateServers != nil:
		t.UpdateServers(command.UpdateServers)
	case command.ChangePlacement != nil:
		return t.ChangePlacement(command.ChangePlacement)
	case command.ChangeArbiters != nil:
		return t.ChangeArbiters(command.ChangeArbiters)
	case command.ChangeHolder != nil:
		return t.ChangeHolder(command.ChangeHolder)
	case command.UpdateStandbyDisk != nil:
		return t.UpdateStandbyDisk(command.UpdateStandbyDisk)
	case command.UpdateLocations != nil:
		return t.UpdateLocations(command.UpdateLocations)
	case command.RecordLostCommits != nil:
		t.recordLostCommits(command.RecordLostCommits)
	case command.MergeRevocations != nil:
		t.MergeRevocations(command.MergeRevocations)
	case command.MergeLocks != nil:
		t.MergeLocks(command.MergeLocks)
	case command.EndLocks != nil:
		t.EndLocks(*command.EndLocks)
	case command.ExpireObjects != nil:
		t.ExpireObjects(command.ExpireObjects)
	case command.RecordRecovery != nil:
		t.recordRecovery(command.RecordRecovery)
	default:
		t.Err = errUnknownOperation
	}
	return nil
}

// executeOnce executes the request unless its result is already stored. Refusals are stored too, so a
// delayed duplicate cannot succeed after the caller has been told otherwise.
func (t *execution) executeOnce() {
	mutation := &t.Request.Mutation
	epoch, key := mutation.RequestID.UploadEpoch, schema.MakeResultKey(t.Request.Caller, mutation.RequestID)
	written := mutation.GetWrittenSegment()
	if written != nil {
		epoch = written.Record.Descriptor.UploadEpoch
		key = schema.MakeTombstoneKey(written.Record.Descriptor.ComputeID(), epoch)
	}
	if clusterMap := &t.Cluster.Map; epoch < clusterMap.FirstOpenEpoch || epoch > clusterMap.UploadEpoch {
		t.SetRefusal(t.DeferRequest(errcode.Stale, "upload epoch %d is not open; the open epochs are %d to %d",
			epoch, clusterMap.FirstOpenEpoch, clusterMap.UploadEpoch))
		return
	}
	if t.LoadRecord(key, &t.Result.MutationResult) {
		t.Result.MayHaveLoggedLockedVersion = t.MayChangeLockedVersions(mutation)
		return
	}
	t.Result.KeepsBackedUpVersions = true
	if err := t.executeMutation(mutation); err != nil {
		t.SetRefusal(err)
	}
	if t.Result.IsProvisional {
		return
	}
	t.StoreRecord(key, &t.Result.MutationResult)
	if written != nil && t.Result.Code != errcode.OK {
		t.DeclareDead(written.Record.Descriptor.ComputeID(), written.Record.Placement)
	}
	// This has no effect on tags that the mutation has registered.
	if tags := mutation.GetAttachedTags(); tags != nil {
		t.AbandonSegments(&catalog.AbandonRequest{Descriptors: []segment.Descriptor{tags.Record.Descriptor}, Placement: tags.Record.Placement})
	}
}

func (t *execution) executeMutation(mutation *catalog.Mutation) error {
	if err := t.deferIfBlocked(mutation); err != nil {
		return err
	}
	if err := t.DeferWithoutTime(mutation); err != nil {
		return err
	}
	switch {
	case mutation.Commit != nil:
		return t.CommitVersion(mutation.Commit)
	case mutation.Delete != nil:
		return t.DeleteObjects(mutation.Delete)
	case mutation.CreateBucket != nil:
		return t.CreateBucket(mutation.CreateBucket)
	case mutation.DeleteBucket != nil:
		return t.DeleteBucket(mutation.DeleteBucket.Name)
	case mutation.ConfigureBucket != nil:
		return t.ConfigureBucket(mutation.ConfigureBucket)
	case mutation.SetTags != nil:
		return t.SetTags(mutation.SetTags)
	case mutation.ConfirmVersions != nil:
		t.ConfirmVersions(mutation.ConfirmVersions)
	case mutation.Undelete != nil:
		return t.UndeleteVersion(mutation.Undelete)
	case mutation.Purge != nil:
		return t.PurgeKeys(mutation.Purge)
	case mutation.SetFileTime != nil:
		return t.SetFileTime(mutation.SetFileTime)
	case mutation.SetLock != nil:
		return t.SetLock(mutation.SetLock)
	case mutation.ConfirmErasure != nil:
		return t.ConfirmErasure(mutation.ConfirmErasure)
	case mutation.CreateUpload != nil:
		return t.CreateUpload(mutation.CreateUpload)
	case mutation.RegisterPart != nil:
		return t.RegisterPart(mutation.RegisterPart)
	case mutation.ExtendUpload != nil:
		return t.ExtendUpload(mutation.ExtendUpload)
	case mutation.RenewStream != nil:
		return t.RenewStream(mutation.RenewStream)
	case mutation.RecordPartSource != nil:
		return t.RecordPartSource(mutation.RecordPartSource)
	case mutation.CompleteUpload != nil:
		return t.CompleteUpload(mutation.CompleteUpload)
	case mutation.AbortUpload != nil:
		return t.AbortUpload(mutation.AbortUpload)
	case mutation.ExtendRetention != nil:
		return t.ExtendRetention(mutation.ExtendRetention.Head.Descriptor.ComputeID())
	case mutation.CreateGrant != nil:
		return t.CreateGrant(mutation.CreateGrant)
	case mutation.RevokeGrant != nil:
		return t.RevokeGrant(mutation.RevokeGrant)
	case mutation.AddNames != nil:
		t.AddNames(mutation.AddNames)
	case mutation.Abandon != nil:
		t.AbandonSegments(mutation.Abandon)
	case mutation.Move != nil:
		return t.MoveSegments(mutation.Move)
	case mutation.ApplyConfig != nil:
		defer t.skipAddedDeadLogs()
		return t.ApplyConfig(mutation.ApplyConfig.Signed)
	case mutation.SetGroupState != nil:
		return t.SetGroupState(mutation.SetGroupState)
	case mutation.SetRepairLimits != nil:
		return t.ChangeRepairLimits(*mutation.SetRepairLimits, mutation.RepairSetting)
	case mutation.PublishCertificates != nil:
		t.PublishCertificates(*mutation.PublishCertificates)
	case mutation.ConfirmCertificate != nil:
		t.ConfirmCertificate(mutation.ConfirmCertificate)
	case mutation.ConfirmDisksDestroyed != nil:
		return t.ConfirmDisksDestroyed(*mutation.ConfirmDisksDestroyed)
	case mutation.SetQuota != nil:
		t.SetQuota(mutation.SetQuota)
	case mutation.ConfirmAuditExport != nil:
		return t.ConfirmAuditExport(*mutation.ConfirmAuditExport)
	case mutation.RequestRenewal != nil:
		return t.RequestRenewal(mutation.RequestRenewal)
	case mutation.StartRenewalBatch != nil:
		return t.StartRenewalBatch(mutation.StartRenewalBatch)
	case mutation.DecideGenerations != nil:
		return t.DecideGenerations(mutation.DecideGenerations)
	case mutation.RecordScrubRequest != nil:
		t.AppendAudit(catalog.AuditRequestScrub, "", "", "")
	case mutation.RecordReads != nil:
		return t.RecordReads(*mutation.RecordReads, mutation.CallIDs)
	case mutation.ReleaseLostShares != nil:
		t.releaseLostShares()
	case mutation.AcceptLostCommits != nil:
		t.acceptLostCommits()
	default:
		t.Err = errUnknownOperation
	}
	return nil
}
