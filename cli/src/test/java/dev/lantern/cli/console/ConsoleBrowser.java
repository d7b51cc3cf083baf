package dev.lantern.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.Chromium;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.Secrets;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** The console of one witness, in headless Chromium. */
final class ConsoleBrowser implements AutoCloseable {
  private static final Duration PANEL_TIMEOUT = Duration.ofSeconds(30);
  private static final String COUNT_GREEN_SCRIPT =
      """
      return [...document.querySelectorAll('body *')].filter((element) => {
        const [red, green, blue] = getComputedStyle(element).color.match(/\\d+/g).map(Number);
        return green > red + 40 && green > blue + 20;
      }).length\
      """;

  private final ChromeDriver driver;
  private final TestCluster cluster;

  ConsoleBrowser(TestCluster cluster) {
    this.cluster = cluster;
    driver = Chromium.startBrowser();
    setViewport(1440, 1000);
  }

  static Endpoint getAdminAddress(TestCluster cluster, String witness) {
    Path file = cluster.getSandbox().getDirectory().getConfigurationFile();
    return ConfigurationFile.read(file).getNode(witness).admin().advertised();
  }

  void openConsole(String witness, String query) {
    String token =
        new Secrets(cluster.getSandbox().getDirectory().getSecretsDirectory()).readAdminToken();
    driver.get(
        "https://admin:%s@%s/console%s"
            .formatted(
                URLEncoder.encode(token, UTF_8),
                getAdminAddress(cluster, witness),
                query.isEmpty() ? "/" : "?" + query));
  }

  void setViewport(int width, int height) {
    Chromium.setViewport(driver, width, height);
  }

  /** Replaces the text of the input {@code name}. */
  void typeText(String name, String text) {
    WebElement input = driver.findElement(By.name(name));
    input.clear();
    input.sendKeys(text);
  }

  void submitText(String name, String text) {
    typeText(name, text + Keys.ENTER);
  }

  /** Returns the visible text of a panel and its error, with single spaces. */
  String getPanelText(String panelId) {
    String script = "return document.getElementById(arguments[0]).parentElement.innerText";
    return String.valueOf(driver.executeScript(script, panelId)).replaceAll("[\\s\\u00a0]+", " ");
  }

  /** Waits until the panel matches every regular expression in {@code patterns}. */
  void waitForPanel(String panelId, String... patterns) {
    waitForPanel(PANEL_TIMEOUT, panelId, patterns);
  }

  void waitForPanel(Duration timeout, String panelId, String... patterns) {
    await()
        .atMost(timeout)
        .pollDelay(Duration.ZERO)
        .untilAsserted(() -> {
          String text = getPanelText(panelId);
          Stream.of(patterns).forEach(pattern -> assertThat(text).containsPattern(pattern));
        });
  }

  /** Counts the elements that are drawn in green. */
  long countGreenElements() {
    return (Long) Objects.requireNonNull(runScript(COUNT_GREEN_SCRIPT));
  }

  @Nullable Object runScript(String script) {
    return driver.executeScript(script);
  }

  /** Leaves a screenshot in {@code cli/target/screenshots}. */
  void saveScreenshot(String name) throws IOException {
    Chromium.saveScreenshot(driver, name);
  }

  @Override
  public void close() {
    driver.quit();
  }
}
