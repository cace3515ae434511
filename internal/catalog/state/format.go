package state

// hasFormat5 reports whether no voter of the previous release applies the command. Every difference from that release in what a command
// stores or returns depends on it. It ignores clusterRecord.FormatVersion, which a leader of that release also raises.
func (t *transaction) hasFormat5() bool { return t.cluster.Map.HasFormat5() }

// initializeFormat5 raises the format of an existing state before it finishes a restore, which then follows the rules of format 5.
func (t *transaction) initializeFormat5(initialization *Initialization) error {
	if t.cluster != nil && !t.hasFormat5() {
		t.editCluster().Map.CatalogFormat = 5
	}
	if err := t.initializeCluster(initialization); err != nil {
		return err
	}
	if !t.hasFormat5() {
		t.editCluster().Map.CatalogFormat = 5
	}
	return nil
}
