"""`revoke` at a stand-in for a peer of 0.2, which takes one line at a time and ends no whole name."""

import http.server
import json
import os
import ssl
import subprocess
import threading

from conftest import gridwise

from gridwise.fleet import tomllib


class OldPeer(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        lines = self.rfile.read(int(self.headers["Content-Length"])).decode().split()
        if len(lines) == 1:
            self.server.stored += lines
            status, reply = 200, {"name": "ann", "serial": "0", "peers": 2, "missing": []}
        else:
            status, reply = 403, {"error": "forbidden", "message": "not signed"}
        self.send_response(status)
        self.send_header("Content-Length", len(body := json.dumps(reply).encode()))
        self.end_headers()
        self.wfile.write(body)


def test_a_revocation_that_an_old_release_cannot_heed_fails(tmp_path):
    gridwise("init", tmp_path, "--sites=a")
    gridwise("user", "add", "ann", "--role=admin", "--keys", tmp_path, "-o", tmp_path / "ann.toml")
    fleet, tls = tomllib.loads((tmp_path / "fleet.toml").read_text()), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (tmp_path / "pair.pem").write_text(fleet["key"] + fleet["certificate"])
    tls.load_cert_chain(tmp_path / "pair.pem")
    with http.server.HTTPServer(("127.0.0.1", 0), OldPeer) as peer:
        peer.socket, peer.stored = tls.wrap_socket(peer.socket, server_side=True), []
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        command = [os.environ["GRIDWISE_BINARY"], "user", "revoke", "--keys", tmp_path]
        command += [f"--peer=127.0.0.1:{peer.server_port}"]
        listed, unlisted = (
            subprocess.run([*command, *words], capture_output=True, text=True)
            for words in (["ann"], ["bob", "--unlisted"])
        )
        peer.shutdown()
    assert (listed.returncode, unlisted.returncode) == (0, 4) and "peers of 0.2" in unlisted.stderr
    serial = tomllib.loads((tmp_path / "ann.toml").read_text())["token"].split(".")[2]
    assert peer.stored[0].startswith(f"revoked-user.ann.{serial}.")
