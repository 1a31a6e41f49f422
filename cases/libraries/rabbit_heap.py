"""Exits 1 if the agent adds over 32 MiB to 30 busy RabbitMQ consumers, or ends their service. Small messages are the control."""
import sys, time
from common import *
RUNS = [(size, heap, agent) for size, heap in ((4_000_000, 512), (4_000_000, 200), (10_000, 200)) for agent in (False, True)]
with open_environment() as environment, contextlib.ExitStack() as stack:
    def start_service(with_agent, *options):
        return stack.enter_context(environment.run_service(with_agent, f"-Drabbit={environment.rabbit_port}", *options, port=environment.allocate_port()))
    publisher = start_service(False)
    services = {run: start_service(run[2], f"-Xmx{run[1]}m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError") for run in RUNS}
    for service in services.values():
        assert service.call("Documents.startListener", queue=service.name) == "started"
    for _ in range(30):
        for (size, _, _), service in services.items():
            assert publisher.call("Documents.publishDocument", queue=service.name, size=size) == "done"
        time.sleep(1.4)
    heaps = [service.call("HostService.measureHeap") for service in services.values()]
    for ((size, heap, agent), service), used in zip(services.items(), heaps):
        print(f"size={size} -Xmx{heap}m agent={agent}: heap MiB: {used}; active: {service.call('Documents.countActive')[:3]}",
              *(line for line in service.log_path.read_text().splitlines() if "OutOfMemory" in line))
    sys.exit(not all(map(str.isdigit, heaps)) or int(heaps[1]) - int(heaps[0]) > 32)
