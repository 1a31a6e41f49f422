"""Extends the shop with a load generator, dedicated controllers and signals to the sandboxes of a worker."""
import contextlib
import json
import os
import pathlib
import time

from shop_harness import CONTROLLERS, INSTANCES, Shop, send_request, wait_until

LOAD_SOURCE = pathlib.Path(__file__).resolve().parents[2] / "limits/service/Load.java"


class LoadedShop(Shop):
    poll_seconds = 0.6
    has_dedicated_controllers = False

    def start_process(self, name, command, **variables):
        if self.has_dedicated_controllers and name in CONTROLLERS:
            command = ["controller" if argument == "collector,controller" else argument for argument in command]
        super().start_process(name, command, **variables)

    def start_instance(self, name):
        if self.has_dedicated_controllers:
            self.collectors = [collector for collector in self.collectors if collector not in CONTROLLERS]
        super().start_instance(name)

    def start_load(self, instances, rate, seconds, caller_count, id_count=1, delay_millis=10, connection_count=24):
        ports = ",".join(str(self.base_port + INSTANCES[name][1]) for name in instances)
        self.start_process("load", ["java", "-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", LOAD_SOURCE,
                                    ports, connection_count, rate, seconds, "count", caller_count, id_count, delay_millis])
        return self.processes["load"]

    def poll_findings(self, node):
        while self.running:
            start = time.time()
            status, body = send_request(self.api_ports[node], "GET", "/api/v1/findings?state=all", timeout=8)
            if status == 200:
                findings = json.loads(body)
                with self.lock:
                    if len(self.answers) > 1:
                        self.answers[-2]["findings"] = None
                    self.answers.append(dict(node=node, start=start, end=time.time(), findings=findings,
                                             states={finding["id"]: finding["state"] for finding in findings if finding["id"].startswith("rp-")}))
                    for finding in findings:
                        version = (finding["state"], finding["reason"], finding["severity"], finding["resources"][:1])
                        if self.latest.get(finding["id"]) != version:
                            self.latest[finding["id"]] = version
                            self.changes.append(dict(finding, at=time.time()))
                            if finding["state"] != "pending" and "sales" not in finding["summary"] + str(finding["resources"]):
                                self.log(f"{finding['id']} {finding['resources'][:1]} is {finding['state']}: {finding['reason'][:260]}")
            time.sleep(self.poll_seconds)

    def list_descendants(self, name):
        """Returns the command line of each process below the node `name`, by process id."""
        parents, commands = {}, {}
        for path in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                parents[int(path.name)] = int((path / "stat").read_text().rpartition(")")[2].split()[1])
        pending = [self.processes[name].pid]
        while pending:
            parent = pending.pop()
            for pid in [pid for pid in parents if parents[pid] == parent]:
                with contextlib.suppress(OSError):
                    commands[pid] = pathlib.Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
                pending.append(pid)
        return commands

    def signal_pids(self, pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def wait_for_replay(self):
        """Waits until a worker has leased a job."""
        return wait_until(lambda: (self.fetch_json("status") or {}).get("replay_queue", {}).get("running"), 60)
