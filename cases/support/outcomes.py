"""Grades what a race's findings say, so that `cases/run-groups` notices when a known issue gets worse."""
import re

# From best to worst.
OUTCOMES = ["reported", "anomaly", "undecided", "missed", "cleared", "false-report"]
OUTCOMES_BY_STATE = {"confirmed": "reported", "anomaly": "anomaly", "inconclusive": "undecided", "incomplete": "undecided",
                     "pending": "undecided", "refuted": "cleared", "benign": "cleared", "fixed": "cleared"}


def grade_states(states):
    """Returns the outcome of a harmful race whose findings have `states`. Its best finding counts."""
    return min((OUTCOMES_BY_STATE[state] for state in states if state in OUTCOMES_BY_STATE), key=OUTCOMES.index, default="missed")


def print_outcome(case_name, is_racy, states):
    if is_racy or "confirmed" in states:
        print(f"OUTCOME {case_name}: {grade_states(states) if is_racy else 'false-report'}", flush=True)


def list_outcomes(log_text):
    """Returns the outcomes that a harness printed. If it printed none, the states that its final message names count."""
    outcomes = re.findall(r"^OUTCOME \S+: (\S+)$", log_text, re.MULTILINE)
    if outcomes:
        return outcomes
    start = log_text.rfind("\nBUG")
    message = log_text[start:] if start >= 0 else log_text.rstrip().rpartition("\n")[2]
    states = set(re.findall(r"[\w-]+", message)) & OUTCOMES_BY_STATE.keys()
    return [grade_states(states)] if states else ["missed"] if "no finding" in message else []


def is_worse(log_text, known_outcome):
    return any(OUTCOMES.index(outcome) > OUTCOMES.index(known_outcome) for outcome in list_outcomes(log_text))
