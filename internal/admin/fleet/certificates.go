package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// ListCertificates returns the published certificates, without their PEM.
func (o *Operator) ListCertificates(ctx context.Context) ([]catalog.PublishedCertificate, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return o.Session.Catalog.ListCertificates(ctx)
}

// FetchPublishedCertificates returns the PEM text of every published certificate.
func (o *Operator) FetchPublishedCertificates(ctx context.Context) ([]string, error) {
	published, err := o.ListCertificates(ctx)
	if err != nil {
		return nil, err
	}
	return o.fetchCertificates(ctx, published)
}

// CollectCertificates returns the published certificates and the valid ones below directories, in PEM.
func (o *Operator) CollectCertificates(ctx context.Context, directories []string) (collected [][]byte, err error) {
	refreshCtx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	// The map brings the configuration that decides which certificates are valid.
	if _, err := o.Session.Catalog.RefreshMap(refreshCtx); err != nil {
		return nil, err
	}
	for _, directory := range directories {
		certificates, _, err := o.readCertificates(directory)
		if err != nil {
			return nil, err
		}
		for _, certificate := range certificates {
			collected = append(collected, certificate.PEM)
		}
	}
	published, err := o.FetchPublishedCertificates(ctx)
	for _, text := range published {
		collected = append(collected, []byte(text))
	}
	return collected, err
}

// fetchCertificates returns the published PEM text for the subject of each of certificates, or "".
func (o *Operator) fetchCertificates(ctx context.Context, certificates []catalog.PublishedCertificate) ([]string, error) {
	const concurrency = 32
	texts := make([]string, len(certificates))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(concurrency)
	for index, certificate := range certificates {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, o.Timeout)
			defer cancel()
			text, err := o.Session.Catalog.FindCertificate(ctx, certificate.Subject)
			texts[index] = string(text)
			return err
		})
	}
	return texts, requests.Wait()
}

// checkGrantChanges refuses a certificate that lacks a grant of the published one without revoking it. Only a CA
// directory that does not know the published one issues that.
func (o *Operator) checkGrantChanges(ctx context.Context, certificates []catalog.PublishedCertificate) error {
	texts, err := o.fetchCertificates(ctx, certificates)
	if err != nil {
		return err
	}
	for index, certificate := range certificates {
		previous, previousErr := o.Session.Credentials.VerifyCertificate([]byte(texts[index]))
		next, nextErr := o.Session.Credentials.VerifyCertificate(certificate.PEM)
		if previousErr == nil && nextErr == nil && len(previous.SubtractGrants(next)) > 0 && next.MinValidSerial <= previous.MinValidSerial {
			return errcode.New(errcode.Precondition, "the new certificate of %s lacks the grants %q of its published one, which the CA does not know; "+
				"run 'coset cluster set-grants' for it with all the published grants, and then withdraw any", next.GetSubject(), previous.SubtractGrants(next))
		}
	}
	return nil
}

// checkAuthorityDirectory refuses the issued/ of a CA directory that lacks one of the cluster's revocations. Its certificates may undo that.
func (o *Operator) checkAuthorityDirectory(ctx context.Context, directory string, newCertificateCount int) error {
	// A limited key does not follow the root key's changes. Its certificates that miss a revocation count as revoked.
	if name, err := provision.ReadLimitedKeyName(directory); err != nil || name != "" {
		return err
	}
	next, err := provision.ReadIssuerConfig(directory)
	if err != nil {
		return err
	}
	signed, err := o.FetchSignedConfig(ctx)
	if err != nil {
		return err
	}
	current, err := identity.ParseSignedConfig(signed)
	if err != nil {
		return err
	}
	if next.ClusterID != current.ClusterID && newCertificateCount == 0 {
		return nil // The CA of another cluster is not outdated.
	}
	return current.CheckSuccessor(next)
}

// PublishCertificates stores the valid certificates below directory that the catalog lacks. Their subjects then fetch and install them.
func (o *Operator) PublishCertificates(ctx context.Context, directory string) error {
	published, err := o.ListCertificates(ctx)
	if err != nil {
		return err
	}
	serials := map[string]uint64{}
	for _, certificate := range published {
		serials[certificate.Subject] = certificate.Serial
	}
	certificates, invalidCount, err := o.readCertificates(directory)
	if err != nil {
		return err
	}
	batches, batchSize, count := [][]catalog.PublishedCertificate(nil), catalog.MaxCertificateBatchSize, 0
	for _, certificate := range certificates {
		if certificate.Serial <= serials[certificate.Subject] {
			continue
		}
		if batchSize += len(certificate.PEM); batchSize > catalog.MaxCertificateBatchSize {
			batches, batchSize = append(batches, nil), len(certificate.PEM)
		}
		batches[len(batches)-1], count = append(batches[len(batches)-1], certificate), count+1
	}
	if err := o.checkGrantChanges(ctx, slices.Concat(batches...)); err != nil {
		return err
	}
	// All new certificates of an outdated copy may count as revoked.
	if count > 0 || invalidCount > 0 {
		if err := o.checkAuthorityDirectory(ctx, directory, count); err != nil {
			return err
		}
	}
	o.printLine("Certificates in %s: %d to publish, %d published before, %d revoked, expired or from another CA.",
		directory, count, len(certificates)-count, invalidCount)
	if count == 0 || o.IsDryRun {
		return nil
	}
	for _, batch := range batches {
		if err := o.commitChange(ctx, func(ctx context.Context) error { return o.Session.Catalog.PublishCertificates(ctx, batch) }); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	// The next configuration may retire the certificate that this command runs with. A file that cannot be written does not matter for that.
	if err := o.Session.Catalog.RenewCertificate(ctx); !errors.Is(err, errcode.ErrConfig) {
		return err
	}
	return nil
}

func isAuthorityFile(name string) bool {
	return name == config.KeyFileName || strings.HasPrefix(name, "coset-ca-") || strings.HasPrefix(name, topology.LimitedIssuerPrefix)
}

// readCertificates reads the *.pem files below directory. It opens no file that is named like a key or a CA.
func (o *Operator) readCertificates(directory string) (certificates []catalog.PublishedCertificate, invalidCount int, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".pem" || isAuthorityFile(entry.Name()) {
			return err
		}
		text, err := textfile.Read(path, textfile.MaxSize)
		if err != nil {
			return err
		}
		peer, err := o.Session.Credentials.VerifyCertificate(text)
		switch {
		case errors.Is(err, errcode.ErrPermission):
			invalidCount++
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		default:
			// Encoding the certificates anew leaves out anything else that the file holds, such as a key.
			certificates = append(certificates, catalog.PublishedCertificate{
				Subject: peer.GetSubject(), Serial: peer.Serial, NotAfter: catalog.Timestamp(peer.NotAfter.UnixNano()), PEM: identity.ExtractCertificates(text),
			})
		}
		return nil
	})
	if keyName, _ := provision.ReadLimitedKeyName(directory); err == nil && keyName == "" && len(certificates)+invalidCount == 0 {
		err = errcode.New(errcode.NotFound, "%s holds no certificate; name the CA's issued/ directory", directory)
	}
	return certificates, invalidCount, err
}
