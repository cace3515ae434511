package health

// CheckEncryption names the servers whose data directory is not encrypted. That is a problem if the cluster encrypts
// others, because erasure by key rotation then misses these. Otherwise it is a note, because the disks may be protected in
// a way that a server cannot see.
func (r *Report) CheckEncryption() (problems, notes []Finding) {
	var unencrypted []string
	isAnyEncrypted := false
	for server := range r.AllServers() {
		if server.IsEncrypted != nil && *server.IsEncrypted {
			isAnyEncrypted = true
		} else if server.IsEncrypted != nil {
			unencrypted = append(unencrypted, server.ID.String())
		}
	}
	findings := appendFinding(nil, "data directory not encrypted", unencrypted,
		"follow docs/encryption.md, or destroy each of these disks when it is retired")
	if isAnyEncrypted {
		return findings, nil
	}
	return nil, findings
}
