package org.treeplan.testkit.operator;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One page in the system's Chromium. Skips the test if there is none. */
public final class TestBrowser implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 120_000;

  public final Page page;
  public final List<String> scriptErrors = new ArrayList<>();
  public final List<String> requestedUrls = new ArrayList<>();
  private final Playwright playwright;

  public TestBrowser() {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "browser test skipped: chromium is not on PATH");
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    var options =
        new BrowserType.LaunchOptions()
            .setExecutablePath(chromium.get())
            .setArgs(List.of("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"));
    page =
        playwright
            .chromium()
            .launch(options)
            .newPage(
                new Browser.NewPageOptions().setIgnoreHTTPSErrors(true).setViewportSize(1360, 800));
    page.onPageError(scriptErrors::add);
    page.onRequest(request -> requestedUrls.add(request.url()));
    PlaywrightAssertions.setDefaultAssertionTimeout(TIMEOUT_MILLIS);
  }

  /** Waits until the element that matches {@code selector} is visible and contains {@code text}. */
  public void assertText(String selector, String text) {
    PlaywrightAssertions.assertThat(page.locator(selector)).containsText(text);
    PlaywrightAssertions.assertThat(page.locator(selector)).isVisible();
  }

  public void signIn(String token) {
    page.fill("#token", token);
    page.press("#token", "Enter");
  }

  /** Resizes the page to a phone, and waits until it needs no horizontal scrolling. */
  public void usePhoneViewport() {
    page.setViewportSize(390, 800);
    page.waitForCondition(() -> page.evaluate("document.documentElement.scrollWidth").equals(390));
  }

  public void saveScreenshot(String name) {
    page.screenshot(
        new Page.ScreenshotOptions()
            .setFullPage(true)
            .setPath(Path.of("target", "screenshots", name + ".png")));
  }

  @Override
  public void close() {
    playwright.close();
  }
}
