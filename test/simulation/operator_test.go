package simulation

import "errors"

func (s *simulation) recoverCatalog() error { return errors.New("no recover-catalog") }
func (s *simulation) checkReplicasEqual()   {}
