"""Runs commands, and servers that stop when a run ends."""
import os
import signal
import socket
import subprocess
import sys
import time

START_TIME = time.monotonic()


def log(text):
    print(f"[{time.monotonic() - START_TIME:4.0f}s] {text}", file=sys.stderr, flush=True)


def run_command(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{command[0]} exited with {result.returncode}: {result.stdout[-3000:]}{result.stderr[-3000:]}")
    return result.stdout.strip()


def stop_process(process, stop_signal=signal.SIGTERM):
    """Kills `process` if it outlives `stop_signal` by 15 s, with its process group if it leads one."""
    process.send_signal(stop_signal)
    try:
        process.wait(15)
    except subprocess.TimeoutExpired:
        (os.killpg if os.getpgid(process.pid) == process.pid else os.kill)(process.pid, signal.SIGKILL)
        process.wait()


class Servers:
    """The latest process of each name in `ports`. The ExitStack `cleanup` stops them, and each logs to NAME.log in `log_directory`."""

    def __init__(self, ports, log_directory, cleanup):
        self.ports, self.log_directory, self.cleanup, self.processes = ports, log_directory, cleanup, {}

    def start_process(self, name, command, stop_signal=signal.SIGTERM, **options):
        with open(self.log_directory / f"{name}.log", "a") as file:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=file, stderr=file, **options)
        self.cleanup.callback(stop_process, self.processes[name], stop_signal)

    def wait_until_ready(self, name, probe=None):
        """Waits until `probe` raises no error, or without one until the server's port accepts a connection."""
        deadline = time.monotonic() + 180
        while self.processes[name].poll() is None and time.monotonic() < deadline:
            try:
                return probe() if probe else socket.create_connection(("127.0.0.1", self.ports[name])).close()
            except (OSError, RuntimeError):
                time.sleep(0.2)
        raise RuntimeError(f"{name} did not start:\n" + (self.log_directory / f"{name}.log").read_text()[-3000:])
