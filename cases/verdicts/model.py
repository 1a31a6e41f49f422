"""A case is a Spring controller, given as the bodies of its handlers, and its traffic."""
import time
import uuid
from functools import partial
from harness import run_concurrently

CASES = {}
ALIASES = {"$V": "redis.opsForValue()", "$H": "redis.<String, String>opsForHash()", "$S": "redis.opsForSet()", "$L": "redis.opsForList()",
           "$Z": "redis.opsForZSet()", "$REFUSE": 'throw createRefusal("refused")', "$OK": 'return Doc.of("ok", true)'}


class Case:
    """`first` and `second` race. `create` runs before them, `show` (GET) and `use` afterwards. `is_harmed` is None for correct code.

    With `has_partial_fix`, the fixed build still races on data that the traffic lacks.
    """
    services = ("checkout",)

    def __init__(self, name, schema=(), is_harmed=None, is_duplicate=False, amounts=(70, 80), delays=(0, 0), declarations=None, members="",
                 has_partial_fix=False, **handlers):
        self.name, self.schema, self.is_harmed, self.is_duplicate, self.amounts = name, schema, is_harmed, is_duplicate, amounts
        self.delays, self.declarations, self.handlers, self.members = delays, declarations or {}, handlers, members
        self.has_partial_fix = has_partial_fix
        CASES[name] = self

    def render_source(self):
        text = "package shop;\nimport java.time.*;\nimport java.util.*;\nimport org.springframework.web.bind.annotation.*;\n"
        text += "import org.springframework.data.redis.core.*;\nimport org.springframework.data.redis.core.script.*;\nimport org.springframework.dao.*;\n"
        text += f'@RestController @RequestMapping("/{self.name}")\nclass {self.name.title()} extends Flow {{\n{self.members}\n'
        text += "List<String> getSchema() { return List.of(" + ", ".join(f'"{table}"' for table in self.schema) + "); }\n"
        for handler, body in self.handlers.items():
            if handler == "show":
                text += '@GetMapping("/{id}/show") Doc handleShow(@PathVariable String id) {\n'
            else:
                text += (f'@PostMapping("/{{id}}/{handler}") Doc handle{handler.title()}(@PathVariable String id, @RequestBody Doc body) {{\n'
                         'String user = body.text("user"), order = body.text("order"); int amount = body.number("amount");\n')
            text += body.replace("; ", ";\n") + "\n}\n"
        for alias, expansion in ALIASES.items():
            text = text.replace(alias, expansion)
        return text + "}\n"

    def send_traffic(self, client, first_index=0):
        harm_count, samples = 0, []
        for index in range(first_index, first_index + 4):
            entity = f"e{7100 + index}"
            bodies = [dict(user=f"u{8200 + 10 * index + n}", order=str(uuid.uuid4()), amount=amount) for n, amount in enumerate((*self.amounts, 10))]
            if self.is_duplicate:
                bodies[1] = bodies[0]
            if "create" in self.handlers:
                client.post(f"/{entity}/create", **{**bodies[0], "order": str(uuid.uuid4())})
            time.sleep(0.4)
            replies = run_concurrently(*((self.delays[n % len(self.delays)], partial(client.post, f"/{entity}/" + ("second" if n % 2 and "second" in self.handlers else "first"), **body))
                                         for n, body in enumerate(bodies[:-1])))
            time.sleep(0.3)
            state = client.get(f"/{entity}/show") if "show" in self.handlers else None
            calls = [(path, entry["amount"]) for path, entry in client.gateway.ledger if entry["reference"].startswith(f"{self.name}:{entity}")]
            if "use" in self.handlers:
                client.post(f"/{entity}/use", **{**bodies[-1], "user": bodies[0]["user"]})
            harm_count += bool(self.is_harmed and self.is_harmed(replies, state, calls))
            samples.append((replies, state, calls))
        return harm_count, samples[-1]
