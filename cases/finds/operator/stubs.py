"""A registry and a payment gateway on loopback."""
import contextlib
import hashlib
import http.server
import io
import json
import pathlib
import platform
import re
import shutil
import socket
import subprocess
import tarfile
import uuid

from harness import HOST, start_thread

MANIFEST_TYPE = "application/vnd.oci.image.manifest.v1+json"


class StubHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_headers(self, status, length, content_type="application/json"):
        self.send_response(status)
        self.send_header("Content-Length", str(length))
        self.send_header("Content-Type", content_type)
        self.end_headers()

    def send_body(self, status, body, content_type="application/json"):
        self.send_headers(status, len(body), content_type)
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def start_server(port, handler, **attributes):
    server = http.server.ThreadingHTTPServer((HOST, port), handler)
    vars(server).update(attributes)
    start_thread(server.serve_forever)
    return server


class GatewayHandler(StubHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.calls.append((self.command, self.path))
        charge_id = "ch_" + uuid.uuid4().hex[:20] if self.path.count("/") == 2 else self.path.split("/")[3]
        self.send_body(200, json.dumps(dict(id=charge_id, status="succeeded")).encode())

    do_GET = do_POST


def start_gateway(cluster, port_variable="GATEWAY_PORT", port_offset=46):
    cluster.service_environment[port_variable] = str(cluster.base_port + port_offset)
    return start_server(cluster.base_port + port_offset, GatewayHandler, calls=[])


class RegistryHandler(StubHandler):
    """`server.intercept_connection()` and `server.intercept_layer(handler, content)` return True if they have handled the request."""

    def handle(self):
        with contextlib.suppress(OSError):
            if self.server.intercept_connection():
                return
            # Clients try TLS first, which a plain server refuses at once.
            if self.connection.recv(1, socket.MSG_PEEK) == b"\x16":
                self.connection.recv(65536)
                self.wfile.write(b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n")
            else:
                super().handle()

    def do_GET(self):
        content = self.server.blobs.get(self.path.split("/")[-1], b"{}")
        if len(content) < 1 << 20 or not self.server.intercept_layer(self, content):
            self.send_body(200, content, MANIFEST_TYPE if "/manifests/" in self.path else "application/octet-stream")


def create_layer(cluster):
    """Returns a tar archive of this machine's JRE, the shared objects that it links, and the service."""
    java_home = pathlib.Path(shutil.which("java")).resolve().parents[1]
    files = {"jre/bin/java": java_home / "bin/java", "bin/sh": "/bin/sh", "app/lib": cluster.directory / "build/lib", "app/shop.jar": cluster.directory / "build/shop.jar"}
    for path in [*(java_home / "lib").rglob("*"), *(java_home / "conf").rglob("*")]:
        if path.is_file() and path.suffix not in (".zip", ".sym"):
            files[f"jre/{path.relative_to(java_home)}"] = path
    objects = [java_home / name for name in ("bin/java", "lib/server/libjvm.so", "lib/libzip.so", "lib/libnet.so")]
    for path in re.findall(r"(/\S+) \(0x", subprocess.run(["ldd", "/bin/sh", *objects], capture_output=True, text=True).stdout):
        if not path.startswith(str(java_home)):
            files[path.lstrip("/")] = path
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", dereference=True) as archive:
        for name, source in files.items():
            archive.add(source, name)
    return buffer.getvalue()


def start_registry(cluster):
    """Serves the service's image under the tag `stable`. The server's `entry` is its catalog entry."""
    blobs = {}

    def add_blob(content, media_type):
        digest = "sha256:" + hashlib.sha256(content).hexdigest()
        blobs[digest] = content
        return dict(mediaType=media_type, digest=digest, size=len(content))
    layer = add_blob(create_layer(cluster), "application/vnd.oci.image.layer.v1.tar")
    class_path = cluster.class_path.replace(str(cluster.directory / "build"), "/app")
    configuration = dict(os="linux", architecture=dict(x86_64="amd64", aarch64="arm64")[platform.machine()], rootfs=dict(type="layers", diff_ids=[layer["digest"]]),
                         config=dict(Env=["PATH=/jre/bin:/bin"], WorkingDir="/app", Entrypoint=[*cluster.service_command[:-2], class_path, "shop.ShopServer"]))
    blobs["stable"] = json.dumps(dict(schemaVersion=2, mediaType=MANIFEST_TYPE, layers=[layer],
                                      config=add_blob(json.dumps(configuration).encode(), "application/vnd.oci.image.config.v1+json"))).encode()
    add_blob(blobs["stable"], MANIFEST_TYPE)
    entry = cluster.create_entry(image=f"{HOST}:{cluster.base_port + 47}/shop/wallet:stable")
    del entry["command"]
    cluster.environment["DOCKER_CONFIG"] = str(cluster.directory / "docker")
    return start_server(cluster.base_port + 47, RegistryHandler, blobs=blobs, entry=entry,
                        intercept_connection=lambda: False, intercept_layer=lambda handler, content: False)
