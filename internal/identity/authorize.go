package identity

import "github.com/tinmoor/coset/internal/errcode"

// RequireGrant returns errcode.ErrPermission unless isGranted, which says whether the peer has the named
// grant on bucket.
func (p *Peer) RequireGrant(isGranted bool, grant, bucket string) error {
	if isGranted {
		return nil
	}
	return errcode.New(errcode.Permission, "%s has no %s grant on bucket %.80q; ask the cluster's operator for one", p.GetSubject(), grant, bucket)
}

// RequireOperator returns errcode.ErrPermission unless the peer may operate the cluster.
func (p *Peer) RequireOperator() error {
	if p.CanOperate() {
		return nil
	}
	return errcode.New(errcode.Permission, "%s lacks the grant %s; use an operator's or an administrator's configuration", p.GetSubject(), operateGrant)
}

// RequireAuditor returns errcode.ErrPermission unless the peer may see the cluster's state, as an operator also may.
func (p *Peer) RequireAuditor() error {
	if p.CanAudit() {
		return nil
	}
	return errcode.New(errcode.Permission, "%s lacks the grant %s or %s; use an operator's, an auditor's or an administrator's configuration",
		p.GetSubject(), operateGrant, auditGrant)
}

// RequireAdministrator returns errcode.ErrPermission unless the peer may administer the cluster. It guards, in place of
// RequireOperator, every cluster-wide action that can read a file, delete one or replace the catalog.
func (p *Peer) RequireAdministrator() error {
	if p.IsAdministrator() {
		return nil
	}
	return errcode.New(errcode.Permission, "%s lacks the grant %s:admin; use an administrator's configuration", p.GetSubject(), AllBuckets)
}

// RequireServer returns errcode.ErrPermission unless the peer is a server.
func (p *Peer) RequireServer() error {
	if p.IsServer() {
		return nil
	}
	return errcode.New(errcode.Permission, "%s is not a server", p.GetSubject())
}
