package membership

// Member is what a coordinator knows about one server of its group.
type Member struct {
	// Up is that of catalog.MemberReport.
	Up bool
	// IsFull is set while the server has no space for rebuilt shares.
	IsFull bool
	// BootID and DamageCount are those of the last Heartbeat. The latter includes its MissingKeyCount.
	BootID, DamageCount uint64
	// ArrivalNumber changes each time that the server comes up. It tells a reader that missed the view in which the
	// server was down, and in which repair therefore skipped it.
	ArrivalNumber uint64
}

// GetGeneration returns the generation of the member's last Heartbeat, or 0 if the member is down.
func (m Member) GetGeneration() uint64 {
	if !m.Up {
		return 0
	}
	return computeGeneration(m.BootID, m.DamageCount)
}

// View is a server's current knowledge of its group.
type View struct {
	IsCoordinator bool
	// Members is indexed by slot. It is set only on a coordinator.
	Members []Member
}
