# Read by deploy/release.sh, which sets VERSION, GOARCH and STAGE.
name: coset
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: admin
maintainer: Tinmoor Genomics Consortium
description: |-
  secret-sharing storage cluster
  Server, client, S3 gateway and operator tool in one static binary.
depends: [passwd, openssl]
suggests: [clevis-systemd, cryptsetup, jq]
umask: 0o022
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
contents:
  - {src: "${STAGE}/coset", dst: /usr/bin/coset, expand: true}
  - {src: deploy/coset-deploy, dst: /usr/bin/coset-deploy}
  - {src: deploy/coset-luks, dst: /usr/sbin/coset-luks}
  - {src: "${STAGE}/completions/coset.bash", dst: /usr/share/bash-completion/completions/coset, expand: true}
  - {src: "${STAGE}/completions/coset.zsh", dst: /usr/share/zsh/vendor-completions/_coset, expand: true}
  - {src: "${STAGE}/completions/coset.fish", dst: /usr/share/fish/vendor_completions.d/coset.fish, expand: true}
  - {src: "${STAGE}/docs", dst: /usr/share/doc/coset/docs, type: tree, expand: true}
  - {src: CHANGELOG.md, dst: /usr/share/doc/coset/CHANGELOG.md}
  - {src: deploy/monitoring, dst: /usr/share/doc/coset/deploy/monitoring, type: tree}
  - {src: deploy/sysctl/60-coset.conf, dst: /usr/lib/sysctl.d/60-coset.conf}
  - {src: deploy/systemd/*.service, dst: /lib/systemd/system/}
  - {src: deploy/systemd/coset-.service.d/10-hardening.conf, dst: /lib/systemd/system/coset-.service.d/10-hardening.conf}
