"""Exits 1 if a worker takes jobs after SIGTERM that it never handles. No agent, and Netty's NIO transport, are the controls."""
import sys, time
from common import *
with open_environment() as environment:
    options = [f"-Dgrpc={environment.allocate_port()}", f"-Dredis={environment.redis_port}"]
    with environment.run_service(False, *options, port=environment.allocate_port()) as dispatcher:
        dispatcher.call("Subscriptions.startDispatcher")
        losses = []
        for with_agent, native in ((False, True), (True, False), (True, True), (True, True)):
            environment.call_redis("SET", "handled", 0)
            with environment.run_service(with_agent, *options, environment.absent_collector_option, f"-Dio.grpc.netty.shaded.io.netty.transport.noNative={not native}") as worker:
                worker.call("Subscriptions.startWorker")
                harness.wait_until(lambda: dispatcher.call("Subscriptions.dispatchJob") == "sent", "the subscription")
                harness.wait_until(lambda: environment.call_redis("GET", "handled") == "1", "the first job")
                worker.process.terminate()
                time.sleep(1)
                sent_count = 1 + sum(dispatcher.call("Subscriptions.dispatchJob") == "sent" for _ in range(10))
                worker.process.wait()
                losses.append(sent_count - int(environment.call_redis("GET", "handled")))
                print(f"agent={with_agent} epoll={native}: {losses[-1]} of 10 later jobs are lost")
    sys.exit(any(losses))
