package mrlrc

// FindDifferingShares returns the shares of available at which word differs from the word of C(k) that it equals on consistent.
// consistent has rank k or more.
func (c *Code) FindDifferingShares(word []uint64, consistent, available ShareSet) (differing ShareSet) {
	for index, symbol := range c.subtractCodeword(word, consistent) {
		if symbol != 0 && available.Has(index) {
			differing.Add(index)
		}
	}
	return differing
}

func (c *Code) subtractCodeword(word []uint64, consistent ShareSet) []uint64 {
	difference := c.extendWord(word, c.shape.SelectIndependent(consistent.ListIndexes(), c.dimension))
	for index := range difference {
		difference[index] ^= word[index]
	}
	return difference
}

// IsKeyWordAmbiguous reports whether the written word may be another one than that on consistent, given that both encode the
// same key, and so differ by a word of C(k-1). It looks for such a word that agrees with word on a subset of available of rank k.
//
// A result of false is certain if the right shares of available have rank k, and the wrong ones are at most (rank(available)-k)/2,
// or one zone and extraErasureCount more. It is always true below rank k+2, where 2 wrong shares leave less than rank k.
func (c *Code) IsKeyWordAmbiguous(word []uint64, consistent, available ShareSet) bool {
	subcode, err := GetCode(c.shape, c.dimension-1, c.dimension-2)
	rank := c.shape.GetRank(available)
	if err != nil || rank < c.dimension+2 {
		return true
	}
	difference, differing := c.subtractCodeword(word, consistent), c.FindDifferingShares(word, consistent, available)
	isOtherWord := func(agreeing ShareSet) bool {
		return !agreeing.Intersect(differing).IsEmpty() && c.shape.GetRank(agreeing) >= c.dimension
	}
	locator := newErrorLocator(subcode, difference, (rank-subcode.dimension)/2)
	// The zone -1 is empty.
	for zone := -1; zone < c.shape.ZoneCount; zone++ {
		remaining := available.Subtract(c.shape.GetZoneShares(zone))
		if c.shape.GetRank(remaining) < c.dimension {
			continue
		}
		if isOtherWord(locator.findConsistentSet(c.shape.SelectIndependent(remaining.ListIndexes(), rank), available)) {
			return true
		}
		for agreeing := range subcode.generateAgreeingSets(difference, remaining) {
			if isOtherWord(agreeing) {
				return true
			}
		}
	}
	return false
}
