"""Generates one copy of each flow per word, so that each planted race has its own code sites and key pattern, and builds three releases."""
import pathlib
import re
import shutil
import subprocess
import sys

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent / "service"
WORDS = [first + second for first in "gh" for second in "mnpqrstv"]

# storefront and cart forward these to the orders handler NAME + "order".
FORWARDED_FLOWS = ("checkout", "buy", "safebuy", "topup", "visit")
FORWARDING = r"""
  static String NAME@(Jedis redis, String id, String body) throws Exception {
    redis.get("banner:current");
    return Server.callService("CART", "/NAMEcart@/" + id, body);
  }

  static String NAMEcart@(Jedis redis, String id, String body) throws Exception {
    redis.incr("NAMEcarts@:total");
    return Server.callService("ORDERS", "/NAMEorder@/" + id, body);
  }
"""

# The flows and their labels are model-labelled. Each "@" becomes the word. A deep flow crosses six processes.
FLOWS = "".join(FORWARDING.replace("NAME", name) for name in FORWARDED_FLOWS) + r"""
  // Deep bug unless a refund follows: both requests read "pending" and charge.
  static String checkoutorder@(Jedis redis, String id, String body) throws Exception {
    if (!"pending".equals(redis.get("order@:" + id))) return Server.REFUSED;
    Server.callService("INVENTORY", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("PAYMENTS", "/charge@/" + id, body);
    Server.callService("SHIPPING", "/price/" + id, "1");
    redis.set("order@:" + id, "paid");
    return "paid";
  }

  static String charge@(Jedis redis, String id, String body) throws Exception {
    Server.callService("GATEWAY", "/v1/charges", "{\"invoice\":\"" + id + "\",\"amount\":2500}");
    return "charged";
  }

  // Deep and correct: the same checkout under a lock that storefront holds.
  static String locked@(Jedis redis, String id, String body) throws Exception {
    if (redis.setnx("safelock@:" + id, "held") == 0) return Server.REFUSED;
    try {
      return Server.callService("CART", "/lockedcart@/" + id, body);
    } finally {
      redis.del("safelock@:" + id);
    }
  }

  static String lockedcart@(Jedis redis, String id, String body) throws Exception {
    return Server.callService("ORDERS", "/lockedorder@/" + id, body);
  }

  static String lockedorder@(Jedis redis, String id, String body) throws Exception {
    if (!"pending".equals(redis.get("safeorder@:" + id))) return Server.REFUSED;
    Server.callService("INVENTORY", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("PAYMENTS", "/charge@/" + id, body);
    Server.callService("SHIPPING", "/price/" + id, "1");
    redis.set("safeorder@:" + id, "paid");
    return "paid";
  }

  // Deep bug: an oversell. orders checks, and inventory decrements.
  static String buyorder@(Jedis redis, String id, String body) throws Exception {
    if (Long.parseLong(redis.get("stock@:" + id)) <= 0) return Server.REFUSED;
    Server.callService("PAYMENTS", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("SHIPPING", "/price/" + id, "1");
    return Server.callService("INVENTORY", "/take@/" + id, body);
  }

  static String take@(Jedis redis, String id, String body) throws Exception {
    redis.decr("stock@:" + id);
    return "reserved";
  }

  // Deep and correct: inventory undoes a decrement below zero and refuses.
  static String safebuyorder@(Jedis redis, String id, String body) throws Exception {
    if (Long.parseLong(redis.get("safestock@:" + id)) <= 0) return Server.REFUSED;
    Server.callService("PAYMENTS", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("SHIPPING", "/price/" + id, "1");
    return Server.callService("INVENTORY", "/safetake@/" + id, body);
  }

  static String safetake@(Jedis redis, String id, String body) throws Exception {
    if (redis.decr("safestock@:" + id) >= 0) return "reserved";
    redis.incr("safestock@:" + id);
    return Server.REFUSED;
  }

  // Deep bug: a lost deposit. orders reads, and payments writes.
  static String topuporder@(Jedis redis, String id, String body) throws Exception {
    long credit = Long.parseLong(redis.get("credit@:" + id)) + Long.parseLong(body);
    Server.callService("INVENTORY", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("SHIPPING", "/price/" + id, "1");
    return Server.callService("PAYMENTS", "/store@/" + id, Long.toString(credit));
  }

  static String store@(Jedis redis, String id, String body) throws Exception {
    redis.set("credit@:" + id, body);
    return body;
  }

  // Deep anomaly: a lost view count.
  static String visitorder@(Jedis redis, String id, String body) throws Exception {
    long count = Long.parseLong(redis.get("visits@:" + id)) + 1;
    Server.callService("INVENTORY", "/price/" + id, "1");
    Thread.sleep(400);
    Server.callService("PAYMENTS", "/price/" + id, "1");
    Server.callService("SHIPPING", "/price/" + id, "1");
    redis.set("visits@:" + id, Long.toString(count));
    return "ok";
  }

  // Shallow bug: a double charge in wallet.
  static String pay@(Jedis redis, String id, String body) throws Exception {
    if (Server.FIXED ? redis.setnx("claim@:" + id, "1") == 0 : !"pending".equals(redis.get("invoice@:" + id))) return Server.REFUSED;
    Thread.sleep(300);
    Server.callService("GATEWAY", "/v1/charges", "{\"invoice\":\"" + id + "\",\"amount\":2500}");
    redis.set("invoice@:" + id, "paid");
    return "paid";
  }

  // Shallow bug: a lost deposit in wallet.
  static String deposit@(Jedis redis, String id, String body) throws Exception {
    if (Server.FIXED) return Long.toString(redis.incrBy("balance@:" + id, Long.parseLong(body)));
    long balance = Long.parseLong(redis.get("balance@:" + id)) + Long.parseLong(body);
    Thread.sleep(300);
    redis.set("balance@:" + id, Long.toString(balance));
    return Long.toString(balance);
  }

  // Shallow anomaly: a lost view count in wallet.
  static String view@(Jedis redis, String id, String body) throws Exception {
    long count = Long.parseLong(redis.get("views@:" + id)) + 1;
    Thread.sleep(300);
    redis.set("views@:" + id, Long.toString(count));
    return "ok";
  }
"""


def generate_flows():
    names = re.findall(r"static String (\w+)@", FLOWS)
    branches = "".join(f'      case "{name}{word}": return {name}{word}(redis, id, body);\n' for word in WORDS for name in names)
    return ("package shop;\n\nimport redis.clients.jedis.Jedis;\n\nfinal class Flows {\n"
            "  static String dispatchRequest(String name, Jedis redis, String id, String body) throws Exception {\n    switch (name) {\n"
            + branches + "      default: throw new IllegalArgumentException(name);\n    }\n  }\n"
            + "".join(FLOWS.replace("@", word) for word in WORDS) + "}\n")


def build_releases(output_directory):
    """Builds shop-1.jar to shop-3.jar, which differ only in Release, and returns the path of the first."""
    shutil.copytree(SOURCE_DIRECTORY, output_directory)
    (output_directory / "Flows.java").write_text(generate_flows())

    def run_tool(*command):
        subprocess.run(command, cwd=output_directory, check=True, stdout=sys.stderr)
    run_tool("mvn", "-B", "-q", "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies", "-DoutputDirectory=lib")
    libraries = "\n  ".join(f"lib/{path.name}" for path in sorted((output_directory / "lib").iterdir()))
    (output_directory / "manifest.txt").write_text(f"Main-Class: shop.Server\nClass-Path: {libraries}\n")
    for number in (1, 2, 3):
        (output_directory / "Release.java").write_text(f"package shop;\nfinal class Release {{ static int getNumber() {{ return {number}; }} }}\n")
        sources = ["Release.java"] + ["Server.java", "Flows.java"] * (number == 1)
        run_tool("javac", "-nowarn", "-proc:none", "--release", "17", "-cp", "lib/*", "-d", "classes", *sources)
        run_tool("jar", "cfm", f"shop-{number}.jar", "manifest.txt", "-C", "classes", ".")
    run_tool("gcc", "-shared", "-fPIC", "-O2", "-o", "clock_offset.so", "clock_offset.c", "-ldl")
    return output_directory / "shop-1.jar"
