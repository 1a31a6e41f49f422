package shop;

import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@SpringBootApplication
@EnableAsync
@EnableScheduling
@EnableCaching
@EnableRetry
@RestController
public class Application {
  public static void main(String[] arguments) {
    SpringApplication.run(Application.class, arguments);
  }

  @GetMapping("/ping")
  public Map<String, String> ping() {
    return Map.of("status", "up");
  }

  /** Stands for a request's computation, and makes concurrent requests overlap. */
  static void sleepMillis(long durationMillis) {
    try {
      Thread.sleep(durationMillis);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
