"""Gives a node the same number of workers on any machine."""


def restart_with_workers(node, count):
    settings = node.folder / "node0.toml"
    node.stop()
    assert "workers = 0" in settings.read_text()
    settings.write_text(settings.read_text().replace("workers = 0", f"workers = {count}"))
    node.start_node(0)
    node.wait_until_all_serve()
