package audit

import (
	"errors"
	"fmt"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/topology"
)

// linearForm is a linear form in the variables of a transcript. The variables are in blocks: one for
// the vectors that each server drew, and the block of clientID, whose variable
// laneIndex*shareCount + shareIndex is a share of a lane. An absent block is zero.
type linearForm map[topology.ServerID][]uint64

func newVariable(block topology.ServerID, position, blockSize int) linearForm {
	coefficients := make([]uint64, blockSize)
	coefficients[position] = 1
	return linearForm{block: coefficients}
}

func (f linearForm) addMultiple(term linearForm, factor uint64) {
	for block, coefficients := range term {
		if f[block] == nil {
			f[block] = make([]uint64, len(coefficients))
		}
		gf64.MulAdd(f[block], coefficients, factor)
	}
}

// dependsOnShares reports whether the form involves file data at all. Pads do not.
func (f linearForm) dependsOnShares() bool { return f[clientID] != nil }

// knowledge holds the independent vectors that one server knows so far, and their forms.
type knowledge struct {
	fit   *regression
	forms []linearForm
	// pending holds the vectors that have not been added to fit, which is needed only if the server sends again.
	pending []*sentVector
}

func (k *knowledge) explainVector(symbols []uint64) (linearForm, error) {
	for _, input := range k.pending {
		if k.fit.addInput(input.symbols) {
			k.forms = append(k.forms, input.form)
		}
	}
	k.pending = nil
	coefficients, err := k.fit.solve(symbols)
	form := linearForm{}
	for i, coefficient := range coefficients {
		if coefficient != 0 {
			form.addMultiple(k.forms[i], coefficient)
		}
	}
	return form, err
}

// recoverForms sets the form of every vector. Each must be a linear function of its sender's draws in
// this recording, its own shares, and the vectors that it was sent before. So a pad that was kept
// from an earlier recording, or that did not come from the entropy source, is an error.
func (t *transcript) recoverForms(config *topology.Config) error {
	minWidth := t.width
	for _, l := range t.lanes {
		minWidth = min(minWidth, len(l.shares[0]))
	}
	receivedCounts := map[topology.ServerID]int{}
	for _, vector := range t.vectors {
		receivedCounts[vector.receiver]++
	}
	servers := map[topology.ServerID]*knowledge{}
	getKnowledge := func(server topology.ServerID) *knowledge {
		if servers[server] == nil {
			inputs := t.listOwnVectors(config, server)
			servers[server] = &knowledge{fit: newRegression(minWidth, t.width, len(inputs)+receivedCounts[server]), pending: inputs}
		}
		return servers[server]
	}
	for _, vector := range t.vectors {
		var err error
		if vector.form, err = getKnowledge(vector.sender).explainVector(vector.symbols); err != nil {
			return fmt.Errorf("a message from %s to %s: %w", vector.sender, vector.receiver, err)
		}
		if err := t.claimDraws(vector); err != nil {
			return err
		}
		receiver := getKnowledge(vector.receiver)
		receiver.pending = append(receiver.pending, vector)
	}
	return nil
}

// listOwnVectors returns what server knows without a message: its draws, and the shares of its index.
func (t *transcript) listOwnVectors(config *topology.Config, server topology.ServerID) []*sentVector {
	var vectors []*sentVector
	for position, drawn := range t.draws[server] {
		vectors = append(vectors, &sentVector{symbols: drawn.symbols, form: newVariable(server, position, len(t.draws[server]))})
	}
	index, _ := config.GetShareIndex(server)
	shareCount := config.CountShares()
	for laneIndex, l := range t.lanes {
		vectors = append(vectors, &sentVector{symbols: l.shares[index], form: newVariable(clientID, laneIndex*shareCount+index, len(t.lanes)*shareCount)})
	}
	return vectors
}

// claimDraws makes sure that transcripts, which are analysed separately, share no randomness.
func (t *transcript) claimDraws(vector *sentVector) error {
	for position, coefficient := range vector.form[vector.sender] {
		if user := t.draws[vector.sender][position].user; coefficient != 0 {
			if *user != nil && *user != t {
				return errors.New("one read of an entropy source served pads of two widths")
			}
			*user = t
		}
	}
	return nil
}
