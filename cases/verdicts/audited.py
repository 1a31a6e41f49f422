"""A correct flow whose production replies and state must pass `audit`; the harm count must be 0."""
from model import Case


class Correct(Case):
    def __init__(self, name, audit, **options):
        super().__init__(name, **options)
        self.audit = audit

    def send_traffic(self, client, first_index=0):
        self.is_harmed = lambda *observations: not self.audit(*observations)
        try:
            return super().send_traffic(client, first_index)
        finally:
            self.is_harmed = None
