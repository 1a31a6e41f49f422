package io.raceproof.server.ui;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.server.testing.SampleReports;
import io.raceproof.server.testing.TestNode;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the pages in headless Chromium. */
class WebUiIT {
  @TempDir static Path directory;
  private static TestNode node;
  private static ChromeDriver browser;

  @BeforeAll
  static void startBrowser() throws IOException {
    node = new TestNode(directory, null);
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--no-proxy-server");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
    for (int index = 0; index < FindingListPage.PAGE_SIZE; index++) {
      node.seeder.addReport("stock:" + index);
    }
    node.seeder.addReport(SampleReports.MARKUP);
    node.seeder.addVerdict(
        "cart:1", new Verdict.Inconclusive("the call is undeclared", "declare it"));
  }

  @AfterAll
  static void stopBrowser() {
    node.close();
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void pageLoadedNoResourceAndLoggedNoError() {
    assertThat(browser.executeScript("return performance.getEntriesByType('resource').length"))
        .isEqualTo(0L);
    assertThat(browser.manage().logs().get(LogType.BROWSER)).isEmpty();
  }

  @Test
  void listPagesAndFiltersReports() {
    browser.get(node.url);
    waitForRowCount(FindingListPage.PAGE_SIZE);
    browser.findElement(By.linkText("Next")).click();
    waitForRowCount(1);

    browser.findElement(By.name("text")).sendKeys("STOCK:4\n");

    waitForRowCount(11);
    assertThat(listTexts("#findings tbody tr"))
        .allMatch(row -> row.startsWith("stock:4") && row.contains("team-checkout"));
  }

  @Test
  void candidatesAreListedApartFromReports() {
    browser.get(node.url + "/?text=cart");
    assertThat(listTexts(".empty")).containsExactly("No finding matches.");

    browser.findElement(By.linkText("Unproven candidates")).click();

    waitForRowCount(1);
    assertThat(listTexts("main").get(0))
        .contains("These are not reports", "the call is undeclared. To decide it: declare it");
  }

  @Test
  void findingPageStepsThroughTheStoreAndKeepsMarkupAsText() {
    browser.get(node.url + "/?text=" + URLEncoder.encode(SampleReports.MARKUP, UTF_8));
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    browser.get(browser.findElement(By.cssSelector("#findings a")).getDomProperty("href"));
    assertThat(listTexts(".marked strong"))
        .containsExactly("STALE READ", "LOST WRITE", "HARMFUL WRITE");

    for (String value : List.of("10", "10", "8", "9")) {
      browser.findElement(By.id("next-step")).click();
      assertThat(listTexts("#step-store")).containsExactly(SampleReports.MARKUP + " = " + value);
    }

    assertThat(browser.findElement(By.id("next-step")).isEnabled()).isFalse();
    assertThat(browser.getTitle()).startsWith(SampleReports.MARKUP);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
  }

  @Test
  void coveragePageSaysThatNothingIsWatched() {
    browser.get(node.url + "/coverage");

    assertThat(listTexts(".alerts li"))
        .contains("No emitter is sending events, so nothing is being watched.");
  }

  private static void waitForRowCount(int expected) {
    await()
        .atMost(TestNode.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(browser.findElements(By.cssSelector("#findings tbody tr")))
                    .hasSize(expected));
  }

  private static List<String> listTexts(String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private static File findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(path -> new File(path, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not on PATH; bin/test installs it on Debian"));
  }
}
