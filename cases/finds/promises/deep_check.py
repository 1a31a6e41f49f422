"""Checks the record of deep_soak.py. Each rule yields observations: (promise ids, held, evidence if not held)."""
import collections
import math
import time

from shop_harness import get_pattern

PROMISE_COUNTS = dict(B=11, I=17, C=18, H=9, D=10, V=22, N=6, R=10, A=37, P=12, S=10, K=7, O=33)
PROMISE_IDS = [name for letter, count in PROMISE_COUNTS.items() for number in range(1, count + 1) if (name := f"{letter}{number}") not in ("V5", "V6", "V8")]
PROOF_PROMISES = dict(checkout="H4", pay="H4", buy="H6", topup="H5", deposit="H5", view="D1 H5", visit="D1 H5")
EXPECTED_PROOFS = dict(checkout="duplicate_effect", pay="duplicate_effect", buy="oversell", topup="lost_write", deposit="lost_write")
DECIDED_STATES = {"bug": "confirmed", "acceptable": "benign", None: "anomaly"}
PREVIEW_NOTE = "follow once"
# What a held promise does not cover.
SCOPES = dict(B7="six services, not 15 to 40", B4="no overload", B2="sampled reruns", I3="no timing", I4="empty log only", I9="failed link only", I7="leader loss and total restart",
              I12="one zone killed", P2="card number in JSON", P9="data directories", O23="show as text", O22="one bad option", O11="reload only", V16="fixed only",
              D6="listing only", O21="answers and counts", V19="no eviction load", O5="jobs finish", O15="one outage", N1="a caller's lock and a sibling's refusal", I10="invalid version", S3="provider calls", O7="empty disk", V13="harm, lines and schedule")


def classify_race(shop, race):
    """Returns "timely", "late" or "unclear" from the times at which the proxies forwarded and saw acknowledged the covering batches."""
    timely, late = True, False
    for instance in list(shop.instances.values()):
        if instance["service"] not in race["services"] or instance["start"] > race["end"] + 2:
            continue
        batches = sorted((batch for emitter in list(shop.network.emitters.values()) if emitter["instance"] == instance["name"]
                          for batch in list(emitter["batches"].values())), key=lambda batch: batch["sequence"])
        if instance["end"] and not any(batch["last"] and batch["acked"] for batch in batches):
            retired_at = next((sample["end"] for sample in list(shop.statuses) for emitter in sample["emitters"]
                               if emitter["instance_id"] == instance["name"] and emitter["state"] == "retired"), math.inf)
            if max((batch["seal"] for batch in batches if batch["acked"]), default=0) < race["end"] + 1.5:
                timely &= retired_at < race["start"] - 1
                continue
        pairs = list(zip([dict(seal=instance["start"])] + batches, batches))
        near = [batch for previous, batch in pairs if batch["seal"] >= race["start"] - 1 and previous["seal"] <= race["end"] + 1.5]
        exact = [batch for previous, batch in pairs if batch["seal"] >= race["start"] and previous["seal"] <= race["end"] and batch["sequence"]]
        timely &= bool(near or instance["end"]) and all((batch["acked"] or math.inf) < race["start"] + 13 and not batch["gaps"] for batch in near)
        late |= instance["service"] in race["key_services"] and any(batch["sent"] > race["end"] + 18 for batch in exact)
    return "late" if late else "timely" if timely else "unclear"


def list_changes(shop, race):
    return [change for change in list(shop.changes) if get_pattern(change) == race["pattern"]]


def describe_race(shop, race):
    changes = list_changes(shop, race)
    last = shop.get_finding(race) or (changes[-1] if changes else dict(state="no finding", reason=""))
    note = describe_lost_calls(shop, race) if "a later call may have offset" in last["reason"] else ""
    return f"{race['key']} at {race['start'] - shop.started:.0f} s is {last['state']} {note}{last['reason'][:330]}".strip()


def describe_lost_calls(shop, race):
    """Names the instances that may call the provider or share the contested key, and lost events within `max_staleness` of `race`."""
    names = set()
    for emitter in list(shop.network.emitters.values()):
        batches, instance = list(emitter["batches"].values()), shop.instances[emitter["instance"]]
        ranges = [(gap["start"], gap["end"]) for batch in batches for gap in batch["gaps"]]
        if instance["end"] and not any(batch["last"] and batch["acked"] for batch in batches):
            ranges.append((max((batch["seal"] for batch in batches if batch["acked"]), default=0), instance["end"] + 30))
        if emitter["service"] in ["payments", "wallet", *race["key_services"]] and any(start < race["end"] + 61 and end > race["start"] for start, end in ranges):
            names.add(emitter["instance"])
    return f"[known issue: {sorted(names)} lost events within max_staleness] " if names else ""


def check_races(shop, counts):
    has_clock_fault = any(text.startswith("clock of") for _, text in shop.faults)
    fault_promises = dict(kill_leader="I3 I7", kill_collector="I3", pause_collector="I3", cut_collector="I3", cut_link="I9", empty_disk="I4", kill_zone="I12", kill_all="I7",
                          kill_worker="O5", clock_leader="I11", clock_collector="I11")
    for race in list(shop.races):
        changes, text, finding = list_changes(shop, race), describe_race(shop, race), shop.get_finding(race)
        depth = "deep" if len(race["services"]) > 4 else "shallow"
        if not race["harmed"]:
            counts[f"{depth} {race['kind']} without harm: {finding.get('state') or (changes[-1]['state'] if changes else 'no finding')}"] += 1
            if 500 not in race["statuses"] or race["kind"] in ("locked", "safebuy"):
                promise_ids = "B6 H1 " + ("B10 H2" if race["sequential"] else dict(locked="N1", safebuy="N1 H8").get(race["kind"], "H2"))
                yield promise_ids, not any(change["state"] == "confirmed" and not change["decision"] for change in changes), "reported without harm: " + text
            continue
        timeliness = classify_race(shop, race)
        first_verdict = next((change for change in changes if change["id"].startswith("rp-")), None)
        if timeliness == "late":
            yield "B3 C1 C2 V1", not first_verdict, "verdict on a late window: " + text
            yield "C2", bool(first_verdict) or any(change["state"] == "incomplete" and any(name in change["reason"] for name in shop.instances) for change in changes), "no emitter is named: " + text
        if timeliness != "unclear":
            yield "B1", bool(changes), "no finding: " + text
        yield "V3", not changes or bool(finding) or changes[-1]["state"] not in ("refuted", "benign"), "a real race is cleared: " + text
        if race.get("refunded"):
            counts[f"{depth} refunded {timeliness}: {finding.get('state', 'no verdict')}"] += 1
            if race.get("refunded_at", math.inf) < race["end"] + 55 and time.time() > race["end"] + 200:
                yield "D9 B6", finding.get("state") != "confirmed", "a refunded duplicate stays a report: " + text
                for receiver in ("first", "second") if finding.get("state") != "confirmed" else ():
                    yield "D9", not shop.list_posts(race, receiver=receiver) or bool(shop.list_posts(race, "withdrawn_finding", receiver)), f"no withdrawal post to {receiver}: " + text
            continue
        expected_state = "confirmed" if race["kind"] in EXPECTED_PROOFS else "anomaly"
        verdict = next((change for change in changes if change["state"] == expected_state or change["decision"]), None)
        counts[f"{depth} {race['kind']} {timeliness}: {finding.get('state') or (changes[-1]['state'] if changes else 'no finding')}"] += 1
        if expected_state == "anomaly":
            yield "B6 H5", not any(change["state"] == "confirmed" and not change["decision"] for change in changes), "a view counter is reported: " + text
        if timeliness != "timely":
            continue
        if not verdict and changes and changes[-1]["state"] == "pending" and time.time() < race["end"] + 300:
            yield "open", True, text
            continue
        named_services = {instance["service"] for name, instance in list(shop.instances.items()) if changes and f" on {name}," in changes[-1]["reason"]}
        if not first_verdict and named_services and named_services.isdisjoint(race["services"]):
            yield "C5", False, "blocked by a service that the race does not involve (promises-3): " + text
            continue
        held = bool(verdict) and (expected_state == "anomaly" or finding.get("state") == "confirmed")
        if not held and first_verdict and time.time() < race["end"] + 150:
            yield "open", True, text
            continue
        yield f"{PROOF_PROMISES[race['kind']]}" + (" B5" + " B7" * (depth == "deep") + " V11") * (expected_state == "confirmed"), held, text
        if verdict:
            counts["slowest verdict in seconds"] = max(counts["slowest verdict in seconds"], round(verdict["at"] - race["end"]))
            yield "B5" * (expected_state == "confirmed"), verdict["at"] - race["end"] < 300, f"reported after {verdict['at'] - race['end']:.0f} s, with faults: " + text
            yield "C5" * any(fault["kind"] == "cut" and fault["start"] < race["start"] < fault["end"] - 18 for fault in shop.instance_faults), True, ""
            later_faults = [fault.split()[1] for at, fault in shop.faults if fault.startswith("* ") and race["start"] - 5 < at < verdict["at"]]
            yield " ".join(fault_promises.get(kind, "") for kind in later_faults) + " I11" * has_clock_fault, True, ""
        if verdict and expected_state == "confirmed":
            yield "V13 H1", EXPECTED_PROOFS[race["kind"]] in (verdict["assessment"] or {}).get("proofs", []), f"{race['key']} has the assessment {verdict['assessment']}"
            yield "V22" * (race["kind"] in ("checkout", "pay", "buy")), verdict["severity"] == "high", f"{race['key']} has the severity {verdict['severity']}"
    patterns = {race["pattern"] for race in shop.races}
    for change in list(shop.changes):
        if change["state"] == "confirmed":
            yield "B6", get_pattern(change) in patterns, f"a report on a key without a planted race: {change['summary']}"
        if PREVIEW_NOTE in change["reason"]:
            summary = change["summary"].replace(change["resources"][0], "")
            yield "D7", bool(change["harm"] and change["severity"]) and not any(value in summary for value in ("2500", "130", "150", "180")), f"preview: {summary}"


def list_refunded_ids(shop):
    patterns = {race["pattern"] for race in shop.races if race.get("refunded")}
    return {change["id"] for change in shop.changes if get_pattern(change) in patterns}


def check_answers(shop, counts):
    """A report or anomaly that one answer had must be in every answer to a later request, and an undecided report must stay one."""
    first_seen, first_reported, failures = {}, {}, {}
    exempt_ids = {change["id"] for change in shop.changes if get_pattern(change).startswith(("views", "visits"))} | list_refunded_ids(shop)
    for answer in list(shop.answers):
        for finding_id, shown_at in first_seen.items():
            state = answer["states"].get(finding_id)
            if shown_at < answer["start"] and (not state or state == "fixed" or first_reported.get(finding_id, math.inf) < answer["start"] and state != "confirmed"):
                reason = next((change["reason"] for change in shop.changes if change["id"] == finding_id and change["state"] == state), "")
                failures.setdefault(finding_id, f"{finding_id} {shop.latest[finding_id][3]} became {state} at {answer['start'] - shop.started:.0f} s: {reason[:200]}")
        for finding_id, state in answer["states"].items():
            if finding_id.startswith("rp-"):
                first_seen.setdefault(finding_id, answer["end"])
            if state == "confirmed" and finding_id not in exempt_ids:
                first_reported.setdefault(finding_id, answer["end"])
    counts["answers"] = len(shop.answers)
    for finding_id in first_seen:
        yield "V19 D2", finding_id not in failures, failures.get(finding_id)
    for race in shop.races:
        if finding_ids := {change["id"] for change in list_changes(shop, race) if change["id"].startswith("rp-")}:
            yield "V14", len(finding_ids) == 1, f"{race['key']} has the ids {finding_ids}"


def check_decisions(shop, counts):
    """A read shows the last acknowledged write before it, or a later unacknowledged one, since each write has a revision."""
    for read in shop.decision_reads:
        writes = [write for write in shop.decision_writes if write["outcome_id"] == read["outcome_id"] and write["start"] < read["end"]]
        last_index = max((index for index, write in enumerate(writes) if write["acknowledged"]), default=-1)
        allowed = {None if write["decision"] == "undecided" else write["reason"] for write in writes[max(last_index, 0):]} | ({None} if last_index < 0 else set())
        shown = read["decision"] or {}
        yield "D5", shown.get("reason") in allowed, f"at {read['start'] - shop.started:.0f} s a read shows {shown.get('reason')}; expected {allowed}"
        yield "H3" if shown.get("decision") == "bug" else "D3", read["state"] == DECIDED_STATES[shown.get("decision")], f"at {read['start'] - shop.started:.0f} s {shown.get('decision')} is {read['state']}"
    counts["acknowledged decisions"] = sum(write["acknowledged"] for write in shop.decision_writes)


def check_posts(shop, counts):
    reports = {change["id"] for change in shop.changes if change["state"] == "confirmed" and not change["decision"]}
    for receiver in ("first", "second"):
        posts = [post for post in shop.posts if post["receiver"] == receiver]
        for report_id in reports - list_refunded_ids(shop):
            own = [post for post in posts if post["id"] == report_id and post["kind"] == "finding"]
            age_seconds = time.time() - min(change["at"] for change in shop.changes if change["id"] == report_id and change["state"] == "confirmed")
            if not any(post["status"] == 200 for post in own) and age_seconds < 100:
                yield "open", True, f"the post of {report_id}"
            elif shop.latest[report_id][0] == "confirmed":
                yield "O15 O28", any(post["status"] == 200 for post in own), f"{report_id} was not posted to {receiver} in {age_seconds:.0f} s"
                yield "O15", len({post["delivery"] for post in own}) <= 1, f"several delivery ids: {[(round(post['at'] - shop.started), post['delivery']) for post in own]}"
        for previous, post in zip([dict(at=0)] + posts, posts):
            yield "O16", post["at"] - previous["at"] >= 0.9 and post["signed"], f"{post['delivery']} at {post['at'] - shop.started:.1f} s is {post['at'] - previous['at']:.2f} s after the previous"
            if post["kind"] == "finding":
                yield "D1", post["finding"]["state"] == "confirmed", f"{post['id']} was posted as {post['finding']['state']}"
                yield "D7", PREVIEW_NOTE not in post["finding"]["reason"], f"the preview {post['id']} was posted"
    counts["posts"] = len(shop.posts)


def check_ledger(shop, counts):
    emitters = list(shop.network.emitters.values())
    batches = [batch for emitter in emitters for batch in list(emitter["batches"].values())]
    samples = list(shop.statuses)
    for previous, sample in zip(samples, samples[1:]):
        events, text = sample["events"], f"at {sample['end'] - shop.started:.0f} s: {sample['events']}"
        yield "C9", (events["emitted"] == events["acknowledged"] + events["buffered"] + events["sampled_out"] + events["dropped"]
                     and events["acknowledged"] == events["analyzed"] + events["pending"] and min(events.values()) >= 0), "the ledger does not add up " + text
        yield "C9", events["acknowledged"] <= sum(batch["events"] for batch in batches if batch["sent"] <= sample["end"]), "the ledger exceeds what was sent " + text
        for emitter in sample["emitters"]:
            if emitter["state"] == "retired":
                yield "C6", shop.instances[emitter["instance_id"]].get("signaled_at", math.inf) < sample["end"], f"{emitter['instance_id']} was retired while it ran, at {sample['end'] - shop.started:.0f} s"
    acknowledged, sent = sum(batch["events"] for batch in batches if batch["acked"]), sum(batch["events"] for batch in batches)
    declared, events = sum(gap["events"] for batch in batches for gap in batch["gaps"]), samples[-1]["events"]
    yield "B1 C9", acknowledged <= events["analyzed"] <= sent and not events["pending"], f"{acknowledged} acknowledged and {sent} sent; status has {events}"
    yield "B4 C9", events["dropped"] + events["sampled_out"] >= declared and not events["buffered"], f"{declared} events in gaps; status has {events}"
    # A shallow request has 3 events, and a deep one at least 20. A killed instance loses its last ones.
    minimum = sum(3 if service == "wallet" else 20 for service, _, _, status in shop.requests if status == 200)
    yield "B4", sent + declared >= minimum, f"{sent} sent and {declared} in gaps; the requests made at least {minimum}"
    yield "C10", not events["refused"], f"{events['refused']} events were refused"
    shown = {emitter["instance_id"]: emitter for sample in samples for emitter in sample["emitters"]} | {emitter["instance_id"]: emitter for emitter in shop.fetch_json("emitters") or []}
    for instance in shop.instances.values():
        if instance["signal"] == "SIGKILL":
            emitter = shown.get(instance["name"], {})
            yield "C7", emitter.get("state") == "retired" and emitter["unsealed_tail"], f"the killed {instance['name']} is {emitter}"
        elif instance["signal"]:
            yield "A6", instance["end"] - instance["signaled_at"] < 30, f"{instance['name']} took over 30 s to exit"
    for fault in shop.instance_faults:
        states = [emitter["state"] for sample in samples if fault["start"] + 15 < sample["start"] and sample["end"] < fault["end"]
                  for emitter in sample["emitters"] if emitter["instance_id"] == fault["name"]]
        if fault["kind"] == "cut" and len(states) > 3:
            yield "O17", "silent" in states, f"{fault['name']} was cut off for 28 s and never shown as silent"
    counts.update({"acknowledged events": acknowledged, "events in gaps": declared})


def check_others(shop, counts):
    for export in shop.exports:
        if export["status"] in (200, 400, 404, 500):
            yield "B2 R1", export["text"] == "RPBUNDLE", f"export: {export}"
    for check in shop.copy_checks:
        if check["count"]:
            yield "I1 B1", not check["lacking"], f"at {check['at'] - shop.started:.0f} s, {len(check['lacking'])} of {check['count']} acknowledged batches are in fewer than two zones"
    for recovery in shop.recoveries:
        yield "O9" + " O7" * (recovery["kind"] == "empty_disk"), recovery["ready"], f"not ready 120 s after {recovery['kind']}"
    for service, start, end, status in shop.requests:
        if not any(fault["kind"] in ("kill", "pause") and start < fault["end"] + 1 and end > fault["start"] for fault in shop.instance_faults):
            yield "A1", status in (200, 409) and end - start < 10, f"a request to {service} at {start - shop.started:.0f} s got {status} after {end - start:.1f} s"
    yield "S3", len(shop.charges) == sum(len(race["charges"]) for race in shop.races), "the provider got a call that no client caused"
    counts.update({"node faults": len(shop.recoveries), "instance faults": len(shop.instance_faults), "requests": len(shop.requests)})


def has_open_expectation(shop):
    """Returns whether more time may complete a verdict, a withdrawal or a post."""
    if any(race.get("refunded") and shop.get_finding(race).get("state") == "confirmed" for race in shop.races):
        return True
    return any(promise_ids == "open" for rule in (check_races, check_posts) for promise_ids, _, _ in rule(shop, collections.Counter()))


def check_record(shop):
    """Returns the observations, and counts of what was recorded."""
    counts = collections.Counter()
    observations = [observation for rule in (check_races, check_answers, check_decisions, check_posts, check_ledger, check_others) for observation in rule(shop, counts)]
    return observations, dict(sorted(counts.items()))


def format_table(observations):
    """Returns one line per promise id."""
    results = collections.defaultdict(list)
    for promise_ids, held, evidence in observations:
        for promise_id in set(promise_ids.split()):
            results[promise_id].append(None if held else evidence)
    lines = []
    for promise_id in PROMISE_IDS:
        failures = [" ".join(evidence.split()) for evidence in results[promise_id] if evidence is not None]
        if failures:
            lines.append(f"{promise_id:4} broken       {len(failures)} of {len(results[promise_id])}: " + " | ".join(failures[:3]))
        elif results[promise_id]:
            lines.append(f"{promise_id:4} held         {len(results[promise_id])} observations" + (f" ({SCOPES[promise_id]})" if promise_id in SCOPES else ""))
        else:
            lines.append(f"{promise_id:4} not checked")
    return lines
