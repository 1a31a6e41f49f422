package shop;

import static org.springframework.data.mongodb.core.query.Criteria.where;
import static org.springframework.data.mongodb.core.query.Query.query;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Profile;
import org.springframework.data.mongodb.core.MongoTemplate;
import org.springframework.data.mongodb.core.mapping.Document;
import org.springframework.data.redis.core.script.RedisScript;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClientResponseException;
import org.springframework.web.server.ResponseStatusException;
import reactor.core.publisher.Mono;
import reactor.util.retry.Retry;

/**
 * Two requests of one session both redeem its single-use refresh token. The authorization server
 * rejects the second, which returns 401 to a logged-in user. Fix: refresh under a Redis lock, and
 * reread the session inside it.
 */
class F48ConcurrentRefresh {
  static final String STOREFRONT = "storefront & f48", ACCOUNTS = "accounts & f48";
  static final int ACCESS_LIFETIME_SECONDS = 3600;

  @Document("grants")
  record Grant(String id, String userId, String refreshToken) {}

  record LoginRequest(String userId, int lifetimeSeconds) {}

  record RefreshRequest(String refreshToken) {}

  record TokenResponse(String userId, String refreshToken, int lifetimeSeconds) {}

  record SessionResponse(String id, String userId) {}

  @RestController
  @Profile(ACCOUNTS)
  static class TokenApi extends Flow {
    @Autowired MongoTemplate mongo;

    @PostMapping("/oauth/grants")
    TokenResponse createGrant(@RequestBody LoginRequest login) {
      return issueToken(login.userId(), login.lifetimeSeconds());
    }

    @PostMapping("/oauth/refresh")
    TokenResponse rotateToken(@RequestBody RefreshRequest request) {
      Grant grant =
          mongo.findAndRemove(query(where("refreshToken").is(request.refreshToken())), Grant.class);
      if (grant == null)
        throw new ResponseStatusException(
            HttpStatus.BAD_REQUEST, "refreshToken is unknown or already redeemed");
      return issueToken(grant.userId(), ACCESS_LIFETIME_SECONDS);
    }

    TokenResponse issueToken(String userId, int lifetimeSeconds) {
      Grant grant = mongo.insert(new Grant(null, userId, UUID.randomUUID().toString()));
      auditLog.recordAction("grant.issued", userId);
      return new TokenResponse(userId, grant.refreshToken(), lifetimeSeconds);
    }
  }

  @RestController
  @Profile(STOREFRONT)
  static class SessionApi extends ReactiveFlow {
    static final RedisScript<Long> RELEASE_LOCK =
        RedisScript.of(
            "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0",
            Long.class);

    @PostMapping("/logins")
    Mono<SessionResponse> createSession(@RequestBody LoginRequest login) {
      String sessionId = UUID.randomUUID().toString();
      return accounts
          .post()
          .uri("/oauth/grants")
          .bodyValue(login)
          .retrieve()
          .bodyToMono(TokenResponse.class)
          .flatMap(token -> saveSession(sessionId, token))
          .thenReturn(new SessionResponse(sessionId, login.userId()));
    }

    @GetMapping("/logins/{sessionId}/profile")
    Mono<SessionResponse> getProfile(@PathVariable String sessionId) {
      return loadSession(sessionId)
          .flatMap(
              session ->
                  fixed && isExpired(session)
                      ? refreshUnderLock(sessionId)
                      : refreshIfExpired(sessionId, session))
          .flatMap(
              userId ->
                  incrementMetric("profile.viewed")
                      .thenReturn(new SessionResponse(sessionId, userId)));
    }

    static boolean isExpired(Map<String, String> session) {
      return Long.parseLong(session.get("expiresAt")) <= System.currentTimeMillis();
    }

    /** Emits the session's userId. */
    Mono<String> refreshIfExpired(String sessionId, Map<String, String> session) {
      if (!isExpired(session)) return Mono.just(session.get("userId"));
      return accounts
          .post()
          .uri("/oauth/refresh")
          .bodyValue(new RefreshRequest(session.get("refreshToken")))
          .retrieve()
          .bodyToMono(TokenResponse.class)
          .onErrorMap(
              WebClientResponseException.BadRequest.class,
              error ->
                  new ResponseStatusException(
                      HttpStatus.UNAUTHORIZED, "the token refresh was rejected"))
          .flatMap(token -> saveSession(sessionId, token).thenReturn(token.userId()));
    }

    Mono<String> refreshUnderLock(String sessionId) {
      String lockKey = "refresh_lock:" + sessionId, lockOwner = UUID.randomUUID().toString();
      Mono<Boolean> acquisition =
          Mono.defer(
                  () -> redis.opsForValue().setIfAbsent(lockKey, lockOwner, Duration.ofSeconds(60)))
              .filter(acquired -> acquired)
              .switchIfEmpty(Mono.error(() -> new IllegalStateException(lockKey + " is held")))
              .retryWhen(Retry.fixedDelay(200, Duration.ofMillis(50)));
      return Mono.usingWhen(
          acquisition,
          acquired ->
              loadSession(sessionId).flatMap(session -> refreshIfExpired(sessionId, session)),
          acquired -> redis.execute(RELEASE_LOCK, List.of(lockKey), List.of(lockOwner)));
    }

    Mono<Map<String, String>> loadSession(String sessionId) {
      return redis
          .<String, String>opsForHash()
          .entries("login:" + sessionId)
          .collectMap(Map.Entry::getKey, Map.Entry::getValue);
    }

    Mono<Boolean> saveSession(String sessionId, TokenResponse token) {
      String expiresAt =
          String.valueOf(System.currentTimeMillis() + 1000L * token.lifetimeSeconds());
      return redis
          .opsForHash()
          .putAll(
              "login:" + sessionId,
              Map.of(
                  "userId",
                  token.userId(),
                  "refreshToken",
                  token.refreshToken(),
                  "expiresAt",
                  expiresAt));
    }
  }
}
