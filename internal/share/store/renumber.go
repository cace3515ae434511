package store

import "slices"

// renumberLogs gives a new number to each log that has its predecessor's, as after the files of two disks were copied into one
// directory. A record does not depend on its log's number, and the index treats a renamed log as removed.
func (s *Store) renumberLogs(listing *directoryListing) error {
	var unique, renamed []*logFile
	for index, log := range listing.logs {
		if index == 0 || listing.logs[index-1].number != log.number {
			unique = append(unique, log)
			continue
		}
		next := s.newLog(listing.logs[len(listing.logs)-1].number+uint64(len(renamed))+1, log.salt)
		if err := s.fs.Rename(log.path, next.path); err != nil {
			return err
		}
		renamed = append(renamed, next)
	}
	listing.logs = slices.Concat(unique, renamed)
	return nil
}
