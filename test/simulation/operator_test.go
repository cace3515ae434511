package simulation

import "errors"

// recoverCatalog fails, because the product has no command that recovers a catalog from its surviving voters.
func (s *simulation) recoverCatalog() error { return errors.New("the catalog needs an operator") }
