package membership

// Member is what a coordinator knows about one server of its group.
type Member struct {
	Up bool
	// BootID is drawn at each start of the server, whose disk may then be old or empty.
	BootID uint64
	// DamageCount is the number of corrupt shares that the server has dropped since it started.
	DamageCount uint64
	// ArrivalNumber changes each time that the server comes up. It tells a reader that missed the view in which the
	// server was down, and in which repair therefore skipped it.
	ArrivalNumber uint64
}

// View is a server's current knowledge of its group.
type View struct {
	IsCoordinator bool
	// Members is indexed by slot. It is set only on a coordinator.
	Members []Member
}
