package io.raceproof.server.ui;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.raceproof.protocol.finding.FindingQuery;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.server.api.ApiServer;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.TokenKind;
import io.raceproof.server.testing.SampleReports;
import io.raceproof.server.testing.Script;
import io.raceproof.server.testing.StubServer;
import io.raceproof.server.testing.TestNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    node = new TestNode(Files.createDirectory(directory.resolve("user's node")), null);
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
    node.seeder.addVerdict(
        "likes:1",
        new Verdict.Reproduced(SampleReports.createProof("likes:1", Severity.LOW, null)));
    node.seeder.addVerdict("seat:1", new Verdict.Refuted("no schedule harms"));
    node.seeder.addCandidate(
        "price:1", new MissingEvidence(MissingEvidence.Cause.UNRECORDED_WRITE, 0, -1, -1, ""));
    node.seeder.addReport("views:1");
    node.seeder.addVerdict("views:2", new Verdict.Inconclusive("no reader is known", ""));
    Files.writeString(
        node.configurationFile,
        "suppressions: [{keys: 'views:*', reason: approximate}]\n",
        StandardOpenOption.APPEND);
    await()
        .atMost(TestNode.TIMEOUT)
        .until(
            () ->
                node.seeder
                        .store
                        .listFindings(FindingQuery.ofState(FindingState.SUPPRESSED))
                        .matchCount()
                    == 2);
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
    assertThat(
            browser.executeScript(
                "return performance.getEntriesByType('resource').filter(entry => entry.name !== location.origin + '/coverage').length"))
        .isEqualTo(0L);
    assertThat(browser.manage().logs().get(LogType.BROWSER)).isEmpty();
  }

  @Test
  void listPagesAndFiltersReports() {
    browser.get(node.url);
    waitForRowCount(FindingListPage.PAGE_SIZE);
    browser.findElement(By.linkText("Next")).click();
    waitForRowCount(2);

    browser.findElement(By.name("text")).sendKeys("STOCK:4\n");

    waitForRowCount(11);
    assertThat(listTexts("#findings tbody tr"))
        .allMatch(row -> row.startsWith("stock:4") && row.contains("team-checkout"));
  }

  @Test
  void ownerDecidesAnAnomalyBesideItsOutcomes(@TempDir Path nodeDirectory) throws IOException {
    try (TestNode own = new TestNode(nodeDirectory, null)) {
      own.seeder.addReport("stock:1");
      own.seeder.addAnomaly("seats:1", "overdrawn");
      browser.get(own.url);
      assertThat(listTexts("main").get(0))
          .containsSubsequence("stock:1", "Anomalies (1)", "Is that intended?");
      followLink(By.cssSelector("#anomalies a"));
      assertThat(listTexts("main").get(0))
          .containsSubsequence(
              "Interleaved", "A then B", "Is that intended?", "Accept this outcome");

      browser.findElement(By.name("reason")).sendKeys("<b>soft</b> limit\n");
      browser.findElement(By.cssSelector("button[value=acceptable]")).click();
      waitForText("this outcome is acceptable: <b>soft</b> limit");
      followLink(By.linkText("Anomalies"));
      followLink(By.partialLinkText("Accepted (1)"));
      followLink(By.cssSelector("#findings a"));
      browser.findElement(By.cssSelector("button[value=undecided]")).click();
      waitForText("Report as a bug");
      browser.findElement(By.cssSelector("button[value=bug]")).click();
      waitForText("rejected outcome");

      browser.get(own.url);
      waitForRowCount(2);
      assertThat(listTexts("#anomalies")).isEmpty();
      // The page must not poll a node that has stopped.
      browser.get(node.url);
    }
  }

  @Test
  void findingWithTwoOutcomesShowsEachDecisionAndItsListFollows(@TempDir Path nodeDirectory)
      throws IOException {
    try (TestNode own = new TestNode(nodeDirectory, null)) {
      own.seeder.addAnomaly("seats:1", "overdrawn");
      own.seeder.addAnomaly("seats:1", "doubled");
      browser.get(own.url + "/?state=anomaly");
      followLink(By.cssSelector("#findings a"));
      String findingUrl = browser.getCurrentUrl();

      browser.findElement(By.name("reason")).sendKeys("soft limit");
      browser.findElement(By.cssSelector("button[value=acceptable]")).click();
      waitForText("Undo the decision");
      assertThat(listTexts("main").get(0)).containsSubsequence("soft limit", "Undecided.");
      browser.get(findingUrl);
      assertThat(listTexts("main").get(0))
          .containsSubsequence("Accept this outcome", "Decided as acceptable", "soft limit");

      browser.get(own.url + "/?state=anomaly");
      own.seeder.addAnomaly("stock:1", "overdrawn");
      waitForRowCount(2);
      waitForText("Undecided (2)");
      browser.get(node.url);
    }
  }

  @Test
  void listOfAnomaliesShowsTheFilterThatItApplies() {
    browser.get(node.url + "/?state=anomaly&severity=high");

    assertThat(listTexts("select[name=severity] option:checked")).containsExactly("high");
  }

  @Test
  void outcomesWithALongWordFitAWideWindow() {
    openFirstFinding("text=stock:0");

    assertThat(
            browser.executeScript(
                """
                const cell = document.querySelector('td.actual');
                for (const other of cell.parentElement.children) other.textContent = 'x'.repeat(200);
                const panel = cell.closest('.panel');
                return panel.scrollWidth - panel.clientWidth;
                """))
        .isEqualTo(0L);
  }

  @Test
  void pastedRerunCommandsReplayADownloadedBundleIfTheExportFails() throws IOException {
    openFirstFinding("text=stock:1");
    String commands = listTexts("pre").get(0);
    new Script(directory).runShell(commands.lines().findFirst().orElseThrow());

    Script.Result result =
        new Script(directory).runShell(commands.replace(" export rp-", " export rp-absent"));

    assertThat(result.output()).as(result.errors()).matches("(?s)rp-\\w+ INCONCLUSIVE: .*");
  }

  @Test
  void candidatesAreListedApartFromReports() {
    browser.get(node.url + "/?text=cart");
    assertThat(listTexts(".empty")).containsExactly("No finding matches.");

    browser.findElement(By.linkText("Unproven candidates")).click();

    waitForRowCount(1);
    assertThat(listTexts("main").get(0))
        .contains("These are not reports", "the call is undeclared\nTo decide it:\ndeclare it");
  }

  @Test
  void findingPageStepsThroughTheStoreAndKeepsMarkupAsText() {
    browser.get(node.url + "/?text=" + URLEncoder.encode(SampleReports.MARKUP, UTF_8));
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    followLink(By.cssSelector("#findings a"));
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
        .contains("No service is sending events, so nothing is being watched.");
  }

  @Test
  void listStartsWithSevereAndNewReports() {
    browser.get(node.url + "/?limit=100");

    assertThat(listTexts("#findings a"))
        .map(summary -> summary.split(" ended", 2)[0])
        .startsWith(SampleReports.MARKUP, "stock:49")
        .endsWith("stock:0", "likes:1");
  }

  @Test
  void serviceFilterAcceptsAPartOfANameAndAppliesToTabCounts() {
    browser.get(node.url + "/?service=CHECK&severity=low");

    assertThat(listTexts(".tabs a"))
        .containsExactly("Confirmed (1)", "Fixed (0)", "Suppressed (0)");
  }

  @ParameterizedTest
  @CsvSource({"confirmed, Reports, views:1", "inconclusive, Unproven candidates, views:2"})
  void suppressedFindingStaysInItsSection(String state, String expectedTitle, String expectedKey) {
    browser.get(node.url + "/?state=" + state);
    followLink(By.linkText("Suppressed (1)"));

    assertThat(listTexts("h1")).containsExactly(expectedTitle);
    assertThat(listTexts("#findings a")).singleElement().asString().contains(expectedKey);
  }

  @ParameterizedTest
  @CsvSource({
    "incomplete, Attach the agent to every service",
    "refuted, Nothing needs to change",
    "inconclusive, declare it"
  })
  void candidatePageNamesItsCodeAndTheNextStep(String state, String expectedStep) {
    openFirstFinding("state=" + state);

    assertThat(listTexts("main").get(0))
        .containsSubsequence("This is not a report", "Next step", expectedStep, "Checkout.java:58");
  }

  @Test
  void pastedRerunCommandsExportAndReplayTheBundle() throws IOException {
    openFirstFinding("text=stock:0");

    Script.Result result = new Script(directory).runShell(listTexts("pre").get(0));

    // The sample's services do not exist, so the replay cannot decide.
    assertThat(result.output()).as(result.errors()).matches("(?s)rp-\\w+ INCONCLUSIVE: .*");
  }

  @Test
  void outcomesMarkOnlyTheCellsThatDiffer() {
    openFirstFinding("text=stock:0");

    assertThat(listTexts("td.actual")).containsExactly("9");
    assertThat(listTexts("td.expected")).containsExactly("7", "7");
  }

  @Test
  void currentStepIsVisibleOnAPhone() {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", true));
    try {
      openFirstFinding("text=stock:0");
      for (String direction :
          List.of("next", "next", "next", "next", "previous", "previous", "previous")) {
        browser.findElement(By.id(direction + "-step")).click();
        assertThat(
                browser.executeScript(
                    """
                    const operation = document.querySelector('.current .operation');
                    const box = operation.getBoundingClientRect();
                    return [[box.left + 4, box.top + 4], [box.right - 4, box.bottom - 4]]
                        .every(point => operation.contains(document.elementFromPoint(...point)));
                    """))
            .as(listTexts("#step-position").get(0))
            .isEqualTo(true);
      }
      assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
          .isEqualTo(360L);
    } finally {
      browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/findings/rp-0, Not found, no finding has the id rp-0",
    "/api/v1/findings/rp-0/bundle, Not found, rp-0",
    "/unknown, Not found, /unknown",
    "/?state=done, Invalid request, unknown state"
  })
  void badAddressShowsAnErrorPage(String path, String expectedTitle, String expectedCause) {
    assertErrorPage(node.url + path, expectedTitle, expectedCause);
  }

  @Test
  void missingLeaderShowsAnErrorPage() throws IOException {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), LoopbackPorts.findFreePort());
    try (StubServer follower = new StubServer(503, "{\"error\": \"not the leader\"}");
        ApiServer unused =
            new ApiServer(
                address,
                null,
                new ApiServer.Backend(
                    new ControlClient(
                        new NodeClient(null, TokenKind.PEER), List.of(follower.url), null),
                    null,
                    Optional::empty,
                    keys -> List.of(),
                    new ConfigurationSource(null, new LocalCatalog(directory.resolve("catalog"))),
                    () -> true))) {
      assertErrorPage(
          "http://127.0.0.1:" + address.getPort(), "The cluster is unavailable", "no leader");
    }
  }

  @Test
  void openCoveragePageFollowsTheCluster(@TempDir Path nodeDirectory) throws IOException {
    try (TestNode other = new TestNode(nodeDirectory, null)) {
      browser.get(other.url + "/coverage");
      waitForText("checkout\tno\tNo running instance has the agent attached");

      Files.writeString(other.configurationFile, "service: {}");

      waitForText("The configuration is invalid on node");
    }
    waitForText("This page is out of date");
    discardNetworkErrors();
  }

  private static void assertErrorPage(String url, String expectedTitle, String expectedCause) {
    browser.get(url);
    assertThat(listTexts("h1")).containsExactly(expectedTitle);
    assertThat(listTexts("pre").get(0)).contains(expectedCause);
    discardNetworkErrors();
  }

  private static void discardNetworkErrors() {
    browser.get("about:blank");
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .allMatch(entry -> entry.getMessage().contains("Failed to load resource"));
  }

  private static void openFirstFinding(String query) {
    browser.get(node.url + "/?" + query);
    followLink(By.cssSelector("#findings a"));
  }

  private static void followLink(By locator) {
    browser.get(browser.findElement(locator).getDomProperty("href"));
  }

  private static void waitForText(String expected) {
    await()
        .atMost(TestNode.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(browser.executeScript("return document.body.innerText"))
                    .asString()
                    .contains(expected));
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
