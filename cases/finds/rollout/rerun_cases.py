"""Which builds a rerun gets, and what it says if one cannot run. Flows and labels are model-labelled."""
import time

from cases import register_case
from harness import HarnessError, poll_until, wait_until


def start_cluster(environment, entry_qualifier, **sections):
    environment.write_configuration(services={"cards": environment.create_entry(entry_qualifier)}, **sections)
    environment.start_redis()
    environment.start_node()


def require_loss(environment, *ports):
    if not environment.send_race(*ports):
        raise HarnessError("production lost no update")


def is_fixed_despite_loss(environment, report_id, port, quiet_seconds=20):
    """Returns whether the report is `fixed` with an idle queue, and checks that the instance on `port` still has the bug."""
    environment.wait_for_idle_queue(quiet_seconds)
    environment.log_findings()
    environment.log(f"emitters: {[(emitter['build_digest'][-24:], emitter['state']) for emitter in environment.query_api('emitters')]}")
    state = environment.get_state(report_id)
    require_loss(environment, port, port)
    return state == "fixed"


@register_case
def check_canary_restart(environment, control):
    """A canary's only instance stops, and restarts on the same image 30 s later. Control: it keeps running."""
    environment.push_image("stable", "atomic")
    environment.push_image("canary", "racy")
    start_cluster(environment, ":stable")
    environment.start_service("atomic", ":stable", port=environment.allocate_port())
    canary = environment.start_service("racy", ":canary")
    require_loss(environment)
    report_id = environment.wait_for_report()
    if not control:
        environment.stop_process(canary)
        time.sleep(30)
        environment.start_service("racy", ":canary")
        environment.log("the canary has restarted")
    return is_fixed_despite_loss(environment, report_id, environment.port, 30)


@register_case
def check_reopened_canary(environment, control):
    """A canary's regression reopens a fixed report. The stable instance is then replaced by one of the same image. Control: it is not."""
    for tag, mode in (("1.0", "racy"), ("1.1", "atomic")):
        environment.push_image(tag, mode)
    environment.push_image("1.2", "racy", version="2")
    start_cluster(environment, "")
    first = environment.start_service("racy", ":1.0")
    require_loss(environment)
    report_id = environment.wait_for_report()
    stable = environment.start_service("atomic", ":1.1", port=environment.allocate_port())
    environment.stop_process(first)
    wait_until(lambda: environment.get_state(report_id) == "fixed", "the rerun on 1.1")
    environment.start_service("racy", ":1.2", version="2")
    wait_until(lambda: environment.get_state(report_id) == "confirmed", "the rerun on 1.2")
    require_loss(environment)
    environment.wait_for_idle_queue(20)
    if not control:
        environment.start_service("atomic", ":1.1", port=environment.allocate_port())
        environment.stop_process(stable)
        environment.log("the instance of 1.1 has been replaced")
    return is_fixed_despite_loss(environment, report_id, environment.port)


@register_case
def check_hotfix_beside_canary(environment, control):
    """Stable and canary both lose updates, stable first. A hotfix replaces stable only. Control: the canary loses its update first."""
    environment.push_image("1.0", "racy")
    environment.push_image("1.0.1", "atomic")
    environment.push_image("2.0", "racy", version="2")
    start_cluster(environment, ":1.0")
    stable_port = environment.allocate_port()
    stable = environment.start_service("racy", ":1.0", port=stable_port)
    environment.start_service("racy", ":2.0", version="2")
    first, second = (environment.port, stable_port) if control else (stable_port, environment.port)
    require_loss(environment, first, first)
    report_id = environment.wait_for_report()
    for _ in range(3):
        require_loss(environment, second, second)
        environment.wait_for_idle_queue(10)
    environment.log(environment.query_api("status")["replay_queue"])
    environment.write_configuration(services={"cards": environment.create_entry(":1.0.1")})
    environment.start_service("atomic", ":1.0.1", port=environment.allocate_port())
    environment.stop_process(stable)
    return is_fixed_despite_loss(environment, report_id, environment.port)


def start_chain(environment, entry_qualifier, names=("gateway", "orders", "pricing", "billing", "ledger", "cards")):
    """Starts services that each forward to the next. The gateway's image `stable` locks the card, and its running image `canary` does not."""
    ports = [*(environment.allocate_port() for _ in names[1:]), environment.port]
    services, upstreams = {}, {}
    for index, name in enumerate(names):
        upstreams[name] = {"UPSTREAM_URL": f"http://127.0.0.1:{ports[index + 1]}"} if name != "cards" else {}
        entry = environment.create_entry(env=upstreams[name], port=ports[index])
        entry["env"]["PORT"] = str(ports[index])
        services[name] = {**entry, "image": f"{environment.registry_address}/shop/{name}{entry_qualifier}"}
        environment.push_image("stable", "locking-gateway" if name == "gateway" else "racy", repository=f"shop/{name}")
    environment.push_image("canary", "racy", repository="shop/gateway")
    environment.write_configuration(services=services)
    environment.start_redis()
    environment.start_node()
    for name, port in reversed(list(zip(names, ports))):
        environment.start_service("racy", ":canary" if name == "gateway" else ":stable", port=port, RACEPROOF_SERVICE=name, **upstreams[name])
    return ports[0], upstreams["gateway"]


def replay_report(environment, report_id, *options):
    exported = environment.call_cli("export", report_id, "--output", "race.bundle", "--api", f"127.0.0.1:{environment.api_port}")
    if exported.returncode:
        raise HarnessError(exported.stderr)
    result = environment.call_cli("replay", "race.bundle", "--config", environment.configuration_file, *options)
    environment.log(f"replay {' '.join(options)} exits {result.returncode}: {' '.join(result.stdout.split())[:500]}")
    return result.returncode


@register_case
def check_deep_canary(environment, control):
    """A gateway's canary has dropped the lock that guards a service five hops below it. A service between them is deployed. Control: it is not."""
    canary_port, upstream = start_chain(environment, ":stable")
    stable_port = environment.allocate_port()
    environment.start_service("locking-gateway", ":stable", port=stable_port, RACEPROOF_SERVICE="gateway", **upstream)
    require_loss(environment, canary_port, canary_port)
    report_id = environment.wait_for_report()
    if not control:
        environment.push_image("stable", "racy", version="2", repository="shop/billing")
        environment.log("billing has a new image")
    return is_fixed_despite_loss(environment, report_id, canary_port, 30)


def is_bundle_unreproduced(environment, control, entry_qualifier, *options):
    port, _ = start_chain(environment, entry_qualifier, *([("gateway", "cards")] if control else []))
    require_loss(environment, port, port)
    return replay_report(environment, environment.wait_for_report(), *options) != 1


@register_case
def check_deep_recorded(environment, control):
    """`replay --recorded` of the report of deep-canary. Control: the gateway calls the racing service directly."""
    return is_bundle_unreproduced(environment, control, ":stable", "--recorded")


@register_case
def check_deep_tagless(environment, control):
    """`replay` of a report across six services whose entries have no tag. Control: two services."""
    return is_bundle_unreproduced(environment, control, "")


def start_with_callee(environment, entry_qualifier, running_tag, stable_mode="atomic"):
    """cards asks `policy` how to write a top-up. Its images `canary` and `1.0` answer `racy`, and `stable` answers `atomic`."""
    policy_port = environment.allocate_port()
    variables = {"POLICY_URL": f"http://127.0.0.1:{policy_port}"}
    policy = {**environment.create_entry(port=policy_port), "image": f"{environment.registry_address}/shop/policy{entry_qualifier}"}
    policy["env"]["PORT"] = str(policy_port)
    environment.push_image("stable", "racy")
    for tag, mode in (("canary", "racy"), ("1.0", "racy"), ("stable", stable_mode)):
        environment.push_image(tag, mode, repository="shop/policy")
    environment.write_configuration(services={"cards": environment.create_entry(entry_qualifier, env=variables), "policy": policy})
    environment.start_redis()
    environment.start_node()
    environment.policy_port = policy_port
    environment.policy = environment.start_service("racy", running_tag, port=policy_port, RACEPROOF_SERVICE="policy")
    environment.start_service("racy", ":stable", **variables)
    require_loss(environment)
    return environment.wait_for_report()


@register_case
def check_callee_without_latest(environment, control):
    """`replay` of a report whose request calls a second service. The entries have no tag. Control: the registry also has `latest`."""
    if control:
        environment.push_image("latest", "racy", repository="shop/policy")
    return replay_report(environment, start_with_callee(environment, "", ":1.0")) != 1


@register_case
def check_callee_recorded(environment, control):
    """`replay --recorded` of a race that a callee's canary allows. Control: `--image` names that canary."""
    options = ["--image", f"policy={environment.registry_address}/shop/policy:canary"] if control else []
    return replay_report(environment, start_with_callee(environment, ":stable", ":canary"), "--recorded", *options) != 1


@register_case
def check_callee_canary(environment, control):
    """A callee's canary allows a race, and keeps running. The racing service's tag gets a rebuild with the same code. Control: it does not."""
    report_id = start_with_callee(environment, ":stable", ":canary")
    if not control:
        environment.push_image("stable", "racy", env=["RELEASE=2"])
    return is_fixed_despite_loss(environment, report_id, environment.port, 25)


def start_with_fixed_callee(environment):
    """Returns the id of a report that a new image of `policy` has fixed. Production runs that image."""
    report_id = start_with_callee(environment, ":stable", ":stable", stable_mode="racy")
    environment.push_image("stable", "atomic", repository="shop/policy")
    environment.stop_process(environment.policy)
    environment.start_service("atomic", ":stable", port=environment.policy_port, RACEPROOF_SERVICE="policy")
    wait_until(lambda: environment.get_state(report_id) == "fixed", "the rerun on the fix")
    environment.wait_for_idle_queue(10)
    return report_id


def is_reopened_without_loss(environment, report_id, *ports):
    poll_until(lambda: environment.count_posts() > 1, 45)
    environment.log_findings()
    environment.log(f"the webhook got the report {environment.count_posts()} times")
    if environment.send_race(*ports):
        raise HarnessError("the fixed service lost an update")
    replay_report(environment, report_id)
    return environment.get_state(report_id) == "confirmed"


def refuse_layers(environment, repository, control):
    def intercept(handler):
        if control or not handler.path.startswith(f"/v2/{repository}/blobs/"):
            return False
        handler.send_body(403, b'{"errors":[{"code":"DENIED","message":"awaiting the vulnerability scan"}]}')
        return True

    environment.registry.intercept = intercept


@register_case
def check_callee_refused_pull(environment, control):
    """A callee has fixed a report. The registry refuses the layers of its next, also correct, image with status 403. Control: it serves them."""
    report_id = start_with_fixed_callee(environment)
    refuse_layers(environment, "shop/policy", control)
    environment.push_image("stable", "atomic", version="2", repository="shop/policy")
    return is_reopened_without_loss(environment, report_id)


@register_case
def check_callee_start_failure(environment, control):
    """A callee has fixed a report. Its next, also correct, image needs a file that only production mounts. Control: it does not."""
    report_id = start_with_fixed_callee(environment)
    environment.push_image("stable", "atomic", version="2", repository="shop/policy", env=[] if control else ["REQUIRED_FILE=/trust/truststore.p12"])
    return is_reopened_without_loss(environment, report_id)


@register_case
def check_hung_registry(environment, control):
    """A callee has fixed a report. The registry then accepts requests for that repository and never answers. Control: it answers."""
    report_id = start_with_fixed_callee(environment)
    environment.push_image("stable", "racy", env=["RELEASE=2"])
    environment.registry.intercept = lambda handler: not control and handler.path.startswith("/v2/shop/policy/") and not time.sleep(600)
    environment.wait_for_idle_queue(20)
    environment.log_findings()
    return replay_report(environment, report_id) == 1 or environment.get_state(report_id) == "confirmed"


@register_case
def check_caller_refused_pull(environment, control):
    """A gateway's lock has fixed a report. The registry refuses the layers of its next, also correct, image. Control: it serves them."""
    port = environment.allocate_port()
    upstream = {"UPSTREAM_URL": f"http://127.0.0.1:{environment.port}"}
    gateway = {**environment.create_entry(env=upstream, port=port), "image": f"{environment.registry_address}/shop/gateway:stable"}
    gateway["env"]["PORT"] = str(port)
    environment.push_image("stable", "racy")
    environment.push_image("stable", "gateway", repository="shop/gateway")
    environment.write_configuration(services={"cards": environment.create_entry(":stable"), "gateway": gateway})
    environment.start_redis()
    environment.start_node()
    environment.start_service("racy", ":stable")
    instance = environment.start_service("gateway", ":stable", port=port, RACEPROOF_SERVICE="gateway", **upstream)
    require_loss(environment, port, port)
    report_id = environment.wait_for_report()
    environment.push_image("stable", "locking-gateway", repository="shop/gateway")
    environment.stop_process(instance)
    environment.start_service("locking-gateway", ":stable", port=port, RACEPROOF_SERVICE="gateway", **upstream)
    wait_until(lambda: environment.get_state(report_id) == "fixed", "the rerun on the fix")
    environment.wait_for_idle_queue(10)
    refuse_layers(environment, "shop/gateway", control)
    environment.push_image("stable", "locking-gateway", version="2", repository="shop/gateway")
    return is_reopened_without_loss(environment, report_id, port, port)


@register_case
def check_upgraded_canary(environment, control):
    """16e159c7 reports a canary's race. After the upgrade the race recurs, and `stable` gets a rebuild. Control: it does not."""
    environment.push_image("stable", "atomic")
    environment.push_image("canary", "racy")
    product, environment.product = environment.product, environment.previous_product
    start_cluster(environment, ":stable")
    node = environment.processes[-1]
    environment.start_service("atomic", ":stable", port=environment.allocate_port())
    environment.start_service("racy", ":canary")
    require_loss(environment)
    report_id = environment.wait_for_report()
    environment.stop_process(node)
    environment.product = product
    environment.start_node()
    environment.wait_for_idle_queue(15)
    environment.log_findings()
    for _ in range(2):
        require_loss(environment)
        environment.wait_for_idle_queue(10)
    if not control:
        environment.push_image("stable", "atomic", version="2")
    return is_fixed_despite_loss(environment, report_id, environment.port)
