package catalog

// Ticket shows that the sender of an attempt was still waiting for its mutation when the leader issued Sequence.
// The leader refuses the attempt if it has proposed a conflicting mutation that first reached it after that. So an
// attempt that is delayed until its sender has given up cannot follow a mutation that began later.
type Ticket struct {
	// LeadershipID is the random ID of the leadership that issued the ticket.
	LeadershipID uint64 `cbor:"1,keyasint,omitempty"`
	// Sequence is never 0 in a request for which NeedsTicket.
	Sequence uint64 `cbor:"2,keyasint,omitempty"`
	// IsReserved marks the ticket in a refusal. Conflicting mutations wait briefly for the attempt that returns it.
	IsReserved bool `cbor:"3,keyasint,omitempty"`
}

// NeedsTicket is false for a mutation that overwrites nothing, or that is conditional on exactly what it replaces.
func (m *Mutation) NeedsTicket() bool {
	if m.IsForRenewal() || m.RecordPartSource != nil {
		return false
	}
	if m.ExtendUpload != nil {
		return len(m.ExtendUpload.Parts) > 0
	}
	return m.CreateGrant == nil && m.RevokeGrant == nil && m.AddNames == nil &&
		m.RenewStream == nil && m.ExtendRetention == nil && m.Abandon == nil && m.Move == nil && m.RecordReads == nil && m.ConfirmCertificate == nil && m.RecordScrubRequest == nil
}
