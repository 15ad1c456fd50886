#!/usr/bin/python3
"""Run this machine's node of a cluster for `run_night.py --spread`, and etcd on the last voter.

Give every machine the same hosts, and its own as --me. PGPASSWORD is the cluster's password, and
its other secrets are made from that. Nothing is encrypted without --certificate.
"""

import argparse
import base64
import contextlib
import hashlib
import hmac
import json
import os
import signal
import sys
from pathlib import Path

from driver.machines import HTTP_PORT_OFFSET, secret
from driver.processes import ROOT, started


def hosts(text: str) -> list[str]:
    return text.split(",")


def setting(text: str) -> tuple[str, object]:
    key, _, value = text.partition("=")
    return key, json.loads(value)


def name_of(host: str) -> str:
    return host.replace(".", "-").replace(":", "-")


def make_verifier() -> str:
    salt = secret("salt").encode()
    salted = hashlib.pbkdf2_hmac("sha256", os.environ["PGPASSWORD"].encode(), salt, 4096)
    stored = hashlib.sha256(hmac.digest(salted, b"Client Key", "sha256")).digest()
    server = hmac.digest(salted, b"Server Key", "sha256")
    return "SCRAM-SHA-256$4096:{}${}:{}".format(
        *(base64.b64encode(each).decode() for each in (salt, stored, server)))


def write_settings(options: argparse.Namespace, etcd_url: str) -> Path:
    settings = {"name": name_of(options.me), "data_dir": "data", "host": options.me,
                "port": options.port, "peer_port": options.port + 1, "memory": options.memory,
                "http_port": options.port + HTTP_PORT_OFFSET, "metrics_token": secret("metrics"),
                "page_server": options.me in options.page_servers,
                **({"tls.certificate": str(options.certificate), "tls.key": str(options.key),
                    "tls.authority": str(options.certificate)}
                   if options.certificate else {"tls": False}),
                "password_verifier": make_verifier(), "cluster.name": "night",
                "cluster.secret": secret("cluster"), "cluster.etcd": [etcd_url],
                "cluster.first_voters": [name_of(host) for host in options.voters],
                "cluster.page_copies": min(options.page_copies, len(options.page_servers)),
                **dict(options.set)}
    file: Path = options.dir / "node.toml"
    options.dir.mkdir(parents=True, exist_ok=True)
    file.touch(0o600)
    file.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return file


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--me", required=True, help="this machine, as the others reach it")
    add("--voters", type=hosts, required=True, help="three; the first is the first primary")
    add("--page-servers", type=hosts, default=[], help="with none, every node stores every page")
    add("--page-copies", type=int, default=2)
    add("--dir", type=Path, required=True, help="for this machine's data")
    add("--program", type=Path, default=ROOT / "build" / "baton")
    add("--port", type=int, default=5500, help="peers, etcd and metrics take the next four")
    add("--memory", default="4GB", help="the node's budget")
    add("--certificate", type=Path, help="signed by itself, for all the hosts; it encrypts all")
    add("--key", type=Path, help="that certificate's")
    add("--set", type=setting, action="append", default=[], metavar="KEY=JSON",
        help="any other setting of this node, such as workers=5")
    options = parser.parse_args()
    if "PGPASSWORD" not in os.environ:
        parser.error("set PGPASSWORD")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that both are stopped.
    scheme = "https" if options.certificate else "http"
    etcd_url = f"{scheme}://{options.voters[-1]}:{options.port + 2}"
    settings = write_settings(options, etcd_url)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as running:
        if options.me == options.voters[-1]:
            running.enter_context(started([
                "etcd", f"--data-dir={options.dir / 'etcd'}", f"--advertise-client-urls={etcd_url}",
                f"--listen-client-urls={scheme}://0.0.0.0:{options.port + 2}",
                f"--listen-peer-urls=http://127.0.0.1:{options.port + 3}",
                *([f"--cert-file={options.certificate}", f"--key-file={options.key}"]
                  if options.certificate else [])]))
        return running.enter_context(
            started([options.program, "serve", "--config", settings])).wait()
    return 0


if __name__ == "__main__":
    sys.exit(main())
