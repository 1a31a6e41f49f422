"""Runs the Spring Boot shop with PostgreSQL, Redis, a gateway and one node. Extends cases/finds/proofs/harness.py of the product."""
import contextlib
import importlib.util
import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
JVM_OPTIONS = ["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
AUTOCONFIGURE = "org.springframework.boot.autoconfigure."
CHARGES = {"match": "POST */v1/charges", "kind": "effect", "repeatable": True}


def load_module(path):
    specification = importlib.util.spec_from_file_location("product_" + path.stem, path)
    module = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module


def create_environment(product, directory, base_port, libraries):
    base = load_module(product / "cases/finds/proofs/harness.py")

    class Environment(base.Environment):
        helpers = base
        gateway_delay_seconds = 0.06

        def create_gateway_reply(self, path, headers, body):
            reply = super().create_gateway_reply(path, headers, body)
            time.sleep(self.gateway_delay_seconds)
            return reply

        def start_mock_server(self, create_reply):
            url = super().start_mock_server(create_reply)
            self.servers[-1].lock = contextlib.nullcontext()  # A slow reply must not delay another call.
            return url

        def build_shop(self):
            if not libraries.exists():
                shutil.copy(SOURCE_DIRECTORY / "pom.xml", directory)
                goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies"
                base.run_checked(["mvn", "-q", goal, f"-DoutputDirectory={libraries}"], cwd=directory)
            base.run_checked(["javac", "-J-XX:TieredStopAtLevel=1", "-g", "-parameters", "-proc:none", "-cp", f"{libraries}/*", "-d", directory / "classes",
                              *SOURCE_DIRECTORY.glob("src/shop/*.java")])

        def start_stores(self, schema):
            self.build_shop()
            self.jdbc_url = self.start_postgres(schema)

        def execute_sql(self, sql):
            port = self.jdbc_url.split(":")[3].split("/")[0]
            return base.run_checked(["psql", "-XqAt", "-h", base.HOST, "-p", port, "-U", "app", "-c", sql, "shop"]).strip()

        def create_spring_entry(self, profiles="plain", port=None, **variables):
            port = port or self.port
            excluded = ["data.redis.RedisRepositoriesAutoConfiguration", "data.jpa.JpaRepositoriesAutoConfiguration", "data.mongo.MongoRepositoriesAutoConfiguration"]
            if "jpa" not in profiles:
                excluded.append("orm.jpa.HibernateJpaAutoConfiguration")
            if "mongo" not in profiles:
                excluded += ["mongo.MongoAutoConfiguration", "data.mongo.MongoDataAutoConfiguration"]
            return {
                "command": ["java", *JVM_OPTIONS, "-cp", f"classes:{libraries}/*", "shop.Application"],
                "env": {"SERVER_PORT": str(port), "SERVER_ADDRESS": base.HOST, "SPRING_PROFILES_ACTIVE": profiles, "SPRING_DATASOURCE_URL": self.jdbc_url,
                        "SPRING_DATA_REDIS_HOST": base.HOST, "SPRING_DATA_REDIS_PORT": str(self.redis_port), "GATEWAY_URL": self.gateway_url,
                        "SPRING_AUTOCONFIGURE_EXCLUDE": ",".join(AUTOCONFIGURE + name for name in excluded), **variables},
                "port": port, "databases": {"shop": "schema.sql"}}

        def send_concurrently(self, *requests):
            """Each request is (port, method, path, body)."""
            with ThreadPoolExecutor(len(requests)) as pool:
                return list(pool.map(lambda request: base.send_request(*request), requests))

        def rerun_bundle(self, bundle, name, entry):
            """Returns the exit status and the output of `raceproof replay` with `entry` as the shop's build."""
            file = directory / f"{name}.json"
            file.write_text(json.dumps({**self.configuration, "services": {**self.configuration["services"], "shop": entry}}))
            result = base.run_command([product / "bin/raceproof", "replay", bundle, "--config", file], env=self.variables, cwd=directory, timeout=400)
            output = " ".join((result.stdout or result.stderr).split())[:500]
            self.log(f"{name}: replay exited with {result.returncode}: {output}")
            return result.returncode, output

        def read_node_files(self):
            decoding = load_module(product / "cases/clients/decoding.py")
            return decoding.decompress_frames(decoding.read_decoded(path for path in (directory / "node").rglob("*") if "collector" in str(path)))

    return Environment(directory.name, product, None, directory, base_port)
