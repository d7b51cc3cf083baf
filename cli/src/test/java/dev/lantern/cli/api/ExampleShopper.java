package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.Chromium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;

/** A shopper at the example shop, on a phone's screen. */
final class ExampleShopper implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SCREEN_WIDTH = 320;

  private final ChromeDriver driver = Chromium.startBrowser();
  private final String shopUrl;

  ExampleShopper(String shopUrl) {
    this.shopUrl = shopUrl;
    Chromium.setViewport(driver, SCREEN_WIDTH, 600);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  void startOrder() {
    driver.get(shopUrl);
    driver.findElement(By.tagName("iframe"));
  }

  /** Types with the keyboard alone, and checks the field's labels and its width. */
  void enterCard(String number) {
    driver.switchTo().frame(driver.findElement(By.tagName("iframe")));
    await()
        .atMost(TIMEOUT)
        .until(() ->
            "complete".equals(driver.executeScript("return document.readyState"))
                && driver.findElements(By.tagName("input")).size() == 3);
    List<WebElement> inputs = driver.findElements(By.tagName("input"));
    inputs.forEach(WebElement::clear);
    inputs.getFirst().sendKeys(number, Keys.TAB, "1249", Keys.TAB, "123");
    assertThat(
            driver.executeScript(
                "return [...document.querySelectorAll('input')].map((input) => input.labels[0].innerText.trim())"))
        .isEqualTo(List.of("Card number", "Expiry (MM / YY)", "Security code"));
    assertThat(driver.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    driver.switchTo().defaultContent();
    assertThat(driver.executeScript("return document.querySelector('iframe').contentDocument"))
        .as("the frame, as the shop's page sees it")
        .isNull();
  }

  void reloadPage() {
    driver.navigate().refresh();
  }

  /** Fails the page's requests whose address matches one of {@code patterns}, and no others. */
  void blockRequests(String... patterns) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
  }

  /** Replaces the card field's page with one that never responds. */
  void mountUnresponsiveField() {
    driver.executeScript(
        """
        const card = Lantern('pk_test').elements().create('card');
        card.mount('#card');
        document.querySelector('iframe').src = 'about:blank';
        Lantern('pk_test').createPaymentMethod({ card }).then(({ error }) => {
          document.getElementById('result').textContent = `Not paid. ${error.message}`;
        });\
        """);
  }

  /** Runs {@code steps} in a second tab, and returns to the first. */
  void runInNewTab(Runnable steps) {
    String firstTab = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB);
    steps.run();
    driver.close();
    driver.switchTo().window(firstTab);
  }

  String getText(String id) {
    return driver.findElement(By.id(id)).getText();
  }

  void clickButton(String id) {
    driver.findElement(By.id(id)).click();
  }

  String awaitResult() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> getText("result"),
            text -> text.startsWith("Paid") || text.startsWith("Not paid"));
  }

  void saveScreenshot(String name) throws IOException {
    Chromium.saveScreenshot(driver, name);
  }

  @Override
  public void close() {
    driver.quit();
  }
}
