# etcd kept its old certificates, and stayed down after a boot with a late address

Status: fixed. Area: Operation.

Model testers found both: operator 21, `deploy_keeps_old_etcd_certificate.py`, and
`etcd_stays_down_after_late_address.py`.

`deploy` touched etcd only if its environment file had changed. Debian's unit does not wait for the network, and is not
restarted after exit status 1, so after a power cut no origin became active. `deploy` now compares the certificates too,
always enables and starts etcd, and installs a drop-in with `After=network-online.target` and `Restart=always`.

`test_etcd_gets_renewed_certificates_and_keeps_its_cluster` shows it.
