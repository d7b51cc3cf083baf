package dev.lantern.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.Secrets;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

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
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium").orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver").orElseThrow())
                .build(),
            options);
    setViewport(1440, 1000);
  }

  static boolean isInstalled() {
    return findProgram("chromium").isPresent() && findProgram("chromedriver").isPresent();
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
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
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
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static Optional<File> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
