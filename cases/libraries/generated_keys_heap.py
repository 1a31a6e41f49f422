"""Exits 1 if an INSERT ... SELECT has another result with the agent. useGeneratedKeys=false is the control."""
import sys
from common import *
with open_environment() as environment:
    environment.call_mariadb("USE shop; CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders SELECT seq, 5 FROM seq_1_to_3000000;"
                             "CREATE TABLE archive (id bigint AUTO_INCREMENT PRIMARY KEY, amount int)")
    results = set()
    for keys, with_agent in (("true", False), ("true", True), ("false", True), ("true", True)):
        environment.call_mariadb("TRUNCATE shop.archive")
        with environment.run_service(with_agent, f"-Durl=jdbc:mysql://127.0.0.1:{environment.mariadb_port}/shop", "-XX:+ExitOnOutOfMemoryError") as service:
            result = service.call("Archive.archiveOrders", keys=keys)
            results.add(result)
            print(f"useGeneratedKeys={keys} agent={with_agent}: {result}; stored rows: {environment.call_mariadb('SELECT count(*) FROM shop.archive')}",
                  *(line for line in service.log_path.read_text().splitlines() if "OutOfMemory" in line), flush=True)
    sys.exit(len(results) > 1)
