"""No command overwrites the only copy of a key or a password, or forgets where data is."""

import pytest

NODES = ["db1=127.0.0.11", "db2=127.0.0.12", "db3=127.0.0.13"]


def files_in(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.mark.parametrize("moved", [["ca.crt"], ["ca.crt", "ca.key"]])
def test_init_makes_no_second_authority(baton, tmp_path, moved):
    assert baton("init", "--dir", tmp_path, *NODES).returncode == 0
    for name in moved:
        (tmp_path / name).unlink()
    before = files_in(tmp_path)
    refused = baton("init", "--dir", tmp_path, "db4=127.0.0.14")
    assert refused.returncode == 1 and "ca.crt is missing" in refused.stderr
    assert files_in(tmp_path) == before and not (tmp_path / "db4").exists()


def test_up_leaves_a_deployments_folder_alone(baton, tmp_path):
    assert baton("init", "--dir", tmp_path, *NODES).returncode == 0
    before = files_in(tmp_path)
    refused = baton("up", "--dir", tmp_path, env={"PATH": ""})  # With no etcd, it cannot stay up.
    assert refused.returncode == 1 and files_in(tmp_path) == before


def test_up_follows_a_data_folder_that_was_moved(standalone, tmp_path):
    standalone.psql("CREATE TABLE kept AS SELECT 1")
    standalone.stop()
    file = standalone.folder / "node0.toml"
    (standalone.folder / "node0").rename(standalone.folder / "elsewhere")
    file.write_text(file.read_text().replace("data_dir = 'node0'", "data_dir = 'elsewhere'"))
    standalone.start()
    assert standalone.rows("TABLE kept") == [(1,)]
    assert "data_dir = 'elsewhere'" in file.read_text()
