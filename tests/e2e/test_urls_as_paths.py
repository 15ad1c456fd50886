"""A URL is a valid relative path too, but never the one that was meant."""

import pytest

COMMANDS = [
    "up --dir={}", "init --dir={} a=a b=b c=c", "init --dir=new --data-dir={} a=a b=b c=c",
    "serve --config={}", "status --dir={}", "status --config={}", "dump -f {}", "restore -f {}",
    "backup take --dir=. -f {}", "backup verify -f {}", "backup prune --keep=1 -f {}",
    "backup restore -f . --data-dir={}"]


@pytest.mark.parametrize("url", ["gs://bucket/ledger", "s3:/bucket", "file:///tmp/ledger"])
def test_no_option_takes_one_for_a_path(baton, tmp_path, url):
    for command in COMMANDS:
        done = baton(*command.format(url).split(), cwd=tmp_path)
        assert done.returncode == 2 and "URL" in done.stderr, command
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("lines", ["data_dir = '{}'", "archive_dir = '{}'", "[tls]\nkey = '{}'"])
def test_no_setting_does(baton, tmp_path, lines):
    (settings := tmp_path / "node.toml").touch(0o600)
    settings.write_text(lines.format("gs://bucket/ledger"))
    done = baton("serve", "--config", settings)
    assert done.returncode == 1 and "URL" in done.stderr


def test_a_database_is_still_named_by_one_and_a_folder_can_have_a_colon(standalone, tmp_path):
    standalone.run(standalone.program, "dump", "-d", f"postgresql://127.0.0.1:{standalone.port}",
                   "-f", "./gs:/ledger", cwd=tmp_path)
    assert (tmp_path / "gs:" / "ledger" / "manifest.json").exists()
