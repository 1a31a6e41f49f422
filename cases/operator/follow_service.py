"""Builds a service whose follower counts can be stale after a race, and whose scheduled jobs repair them every 45 s."""
import subprocess

from harness import WORDS

FLOW = """
  static String follow{w}(Jedis redis, String id, String user) throws Exception {{
    redis.sadd("members{w}:" + id, user);
    long size = redis.scard("members{w}:" + id);
    Thread.sleep(user.equals("slow") ? 200 : 1);
    return redis.set("count{w}:" + id, Long.toString(size));
  }}

  static void repair{w}() {{
    try (Jedis redis = pool.getResource()) {{
      for (String id : redis.smembers("shops{w}")) {{
        String size = Long.toString(redis.scard("members{w}:" + id));
        if (!size.equals(redis.get("count{w}:" + id))) redis.set("count{w}:" + id, size);
      }}
    }}
  }}
"""
MAIN = """package shop.follow;
import com.sun.net.httpserver.*;
import java.net.*;
import java.util.concurrent.*;
import redis.clients.jedis.*;
public final class FollowServer {
  static JedisPool pool;
  public static void main(String[] arguments) throws Exception {
    JedisPoolConfig config = new JedisPoolConfig();
    config.setMaxTotal(64);
    config.setJmxEnabled(false);
    pool = new JedisPool(config, "127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")), 20000);
    HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(System.getenv("PORT"))), 128);
    server.setExecutor(Executors.newFixedThreadPool(16));
    server.createContext("/", FollowServer::handleRequest);
    server.start();
    ScheduledExecutorService jobs = Executors.newSingleThreadScheduledExecutor();
SCHEDULES
  }
  static void handleRequest(HttpExchange exchange) throws java.io.IOException {
    String body = new String(exchange.getRequestBody().readAllBytes());
    String[] path = exchange.getRequestURI().getPath().split("/");
    try (exchange; Jedis redis = pool.getResource()) {
      byte[] reply = (switch (path[1]) {
ROUTES
        default -> String.valueOf(redis.get("prices:" + path[2]));
      }).getBytes();
      exchange.sendResponseHeaders(200, reply.length);
      exchange.getResponseBody().write(reply);
    } catch (Exception e) {
      throw new java.io.IOException(e);
    }
  }
FLOWS
}
"""
FOLLOW_WORDS = WORDS[:80]


def install_follow_service(cluster):
    directory = cluster.directory / "build"
    directory.mkdir()
    source = MAIN
    for marker, template in (("SCHEDULES", "    jobs.scheduleAtFixedRate(FollowServer::repair{w}, 3, 45, TimeUnit.SECONDS);\n"),
                             ("ROUTES", '        case "follow{w}" -> follow{w}(redis, path[2], body);\n'), ("FLOWS", FLOW)):
        source = source.replace(marker, "".join(template.format(w=word) for word in FOLLOW_WORDS))
    (directory / "FollowServer.java").write_text(source)
    libraries = cluster.class_path.split(":", 1)[1]
    subprocess.run(["javac", "-g", "-cp", libraries, "-d", "classes", "FollowServer.java"], cwd=directory, check=True)
    subprocess.run(["jar", "cf", "follow.jar", "-C", "classes", "."], cwd=directory, check=True)
    cluster.service_command[-2:] = [f"{directory}/follow.jar:{libraries}", "shop.follow.FollowServer"]
    cluster.write_configuration()
