#!/bin/sh
# Builds the release archives, the Debian packages and their checksums into dist/.
# Run it from the repository root. VERSION overrides the version.
set -eu

nfpm_module=github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.43.0
platforms="linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64"

# A commit without a release tag gets a version that grows with the history, and that Debian orders before the tag.
release=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/buildinfo/buildinfo.go)
if [ -z "${VERSION:-}" ]; then
	VERSION=$(git describe --tags --match 'v[0-9]*' 2>/dev/null ||
		echo "$release~$(git rev-list --count HEAD).g$(git rev-parse --short HEAD)")
fi
commit=$(git describe --always --exclude '*' --abbrev=12 --dirty=-modified 2>/dev/null || true)
buildinfo=github.com/tinmoor/coset/internal/buildinfo
export VERSION="${VERSION#v}" CGO_ENABLED=0

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
rm -rf dist
mkdir dist "$work_directory/completions"

GOBIN=$work_directory go install "$nfpm_module"
go build -trimpath -o "$work_directory/coset" ./cmd/coset
for shell in bash zsh fish powershell; do
	"$work_directory/coset" completion "$shell" >"$work_directory/completions/coset.$shell"
done

for platform in $platforms; do
	system=${platform%/*} architecture=${platform#*/}
	name=coset_${VERSION}_${system}_$architecture
	stage=$work_directory/$name
	mkdir "$stage"
	GOOS=$system GOARCH=$architecture go build -trimpath -o "$stage/" \
		-ldflags "-s -w -X $buildinfo.version=$VERSION -X $buildinfo.commit=$commit" ./cmd/coset
	cp -R CHANGELOG.md docs deploy "$work_directory/completions" "$stage/"
	tar -C "$work_directory" -czf "dist/$name.tar.gz" "$name"
	if [ "$system" = linux ]; then
		GOARCH=$architecture STAGE=$stage "$work_directory/nfpm" package \
			--config deploy/debian/nfpm.yaml --packager deb --target dist/
	fi
done

cd dist
sha256sum coset_* >SHA256SUMS
cat SHA256SUMS
