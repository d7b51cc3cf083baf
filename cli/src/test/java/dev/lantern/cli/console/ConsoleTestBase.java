package dev.lantern.cli.console;

import dev.lantern.cli.fixture.Chromium;
import dev.lantern.cli.fixture.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own, and a browser that shows the console of witness-1. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ConsoleTestBase {
  /** The console's stray charges need sales that a host settles by itself. */
  @RegisterExtension final TestCluster cluster = new TestCluster("--single-message-sales=true");

  ConsoleBrowser browser;

  @BeforeAll
  static void requireBrowser() {
    Chromium.assumeInstalled();
  }

  @BeforeEach
  final void openBrowser() {
    browser = new ConsoleBrowser(cluster);
    browser.openConsole("witness-1", "");
  }

  @AfterEach
  final void closeBrowser() {
    browser.close();
  }
}
