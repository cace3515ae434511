package catalog

// ListCounts returns the fields that change with every write.
func (b *Bucket) ListCounts() []*int64 {
	return []*int64{&b.ObjectCount, &b.LogicalBytes, &b.KeptCount, &b.KeptBytes, &b.PurgedKeyCount}
}

// ListCounts returns the fields that change with every write.
func (u *Usage) ListCounts() []*int64 {
	return []*int64{&u.ObjectCount, &u.ObjectBytes, &u.UploadCount, &u.UploadBytes}
}
