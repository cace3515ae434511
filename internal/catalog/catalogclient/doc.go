// Package catalogclient sends the messages of package catalog to the voters, and confirms their answers.
//
// Every mutation carries a request ID, and the catalog stores its result until the request's upload
// epoch closes. Client methods therefore retry until their context ends. A mutation that fails with
// errcode.ErrOutcomeUnknown may or may not take effect; any other error means that it never will.
package catalogclient
