"""Files that the operator adds to the machines' directories. No server runs."""

import os

import pytest
from test_deployment_changes import SITE_IPS, Deployment

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")


def test_private_prefix_table_is_readable_by_the_services_of_every_site(tmp_path):
    deployment, text = Deployment(tmp_path), '[scheduler]\nprefix_file = "prefixes.csv"\n'
    assert "prefixes.csv" in deployment.run_configure(text=text, check=False).stderr
    for ip in SITE_IPS:
        path = deployment.cluster / "machines" / ip / "prefixes.csv"
        path.write_text("prefix,site_id\n10.0.0.0/8,0\n")
        path.chmod(0o600)
    deployment.deploy_machines(text=text)
    for ip in SITE_IPS:
        assert (tmp_path / "etc" / ip / "fogrelay" / "prefixes.csv").stat().st_mode & 0o777 == 0o640
