package topology

// Between a restore and the release of the lost shares, a newer backup may need any share that was written before the restore. The
// catalog's statements, the erasure of moved shares and that of superseded generations all follow the two rules of this file.

// ProtectsEpoch reports whether only a purge may erase the last copy of a share of uploadEpoch.
func (m *Map) ProtectsEpoch(uploadEpoch uint64) bool {
	return m.HasProtectedShares && uploadEpoch < m.RestoreEpoch
}

// ProtectsRows reports whether a stored share must stay, with all its key blocks, although a move or a renewal has replaced it. Both
// cover only committedLength bytes, and a lost commit may have added the further rows. m may be nil, which protects every epoch.
func (m *Map) ProtectsRows(uploadEpoch uint64, storedLength, committedLength int64) bool {
	return storedLength > committedLength && (m == nil || m.ProtectsEpoch(uploadEpoch))
}
