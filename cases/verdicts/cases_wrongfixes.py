"""Reported races whose FIXED build still does the harm. With CONTROL, that build behaves like the first."""
from model import Case, CASES
from cases_races import STOCK, insert_stock, has_two_winners
import cases_second

Case("fixguard", **STOCK, create=insert_stock(1), is_harmed=has_two_winners, first=CASES["ignoredguard"].handlers["first"].replace("CONTROL", "CONTROL || !FIXED"))
for name, source, old_text, new_text in (("fixcooldown", "cooldown", "!CONTROL", "FIXED && !CONTROL"), ("fixclamp", "clampsql", "CONTROL", "CONTROL || !FIXED")):
    case = CASES[source]
    Case(name, schema=case.schema, is_harmed=case.is_harmed, **{handler: body.replace(old_text, new_text) for handler, body in case.handlers.items()})
