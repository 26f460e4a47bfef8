package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// One tab of the system's Chromium. Closing it fails if a script threw, or if the page asked another host for
/// anything.
final class Tab implements AutoCloseable {
    private final Playwright playwright;
    private final Page page;
    private final String origin;
    private final List<String> problems = new ArrayList<>();

    /// Opens nothing yet.
    Tab(String origin) {
        this.origin = origin;
        Path chromium = Command.installed("chromium", "chromium-browser", "google-chrome");
        playwright = Playwright.create(
                new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
        page = playwright
                .chromium()
                .launch(new BrowserType.LaunchOptions()
                        .setExecutablePath(chromium)
                        .setArgs(List.of("--disable-gpu", "--disable-quic")))
                .newPage(new Browser.NewPageOptions().setViewportSize(1440, 900).setIgnoreHTTPSErrors(true));
        page.setDefaultTimeout((double) Await.LIMIT.toMillis());
        PlaywrightAssertions.setDefaultAssertionTimeout((double) Await.LIMIT.toMillis());
        page.onPageError(problems::add);
        page.onConsoleMessage(message -> {
            if (message.text().contains("Content Security Policy")) {
                problems.add(message.text());
            }
        });
        page.onRequest(request -> {
            if (!request.url().startsWith(origin + "/")) {
                problems.add("asked for " + request.url());
            }
        });
    }

    Tab open() {
        page.navigate(origin + "/");
        return this;
    }

    Page page() {
        return page;
    }

    Locator find(String selector) {
        return page.locator(selector);
    }

    /// Waits until some element that matches has the text.
    void awaitText(String selector, String text) {
        PlaywrightAssertions.assertThat(find(selector)
                        .filter(new Locator.FilterOptions().setHasText(text))
                        .first())
                .isVisible();
    }

    void lookUp(String id) {
        find("#find input").fill(id);
        find("#find input").press("Enter");
    }

    /// Into `target/screenshots`, for people to look at.
    void screenshot(String name) {
        page.screenshot(new Page.ScreenshotOptions()
                .setPath(Path.of("target", "screenshots", name + ".png"))
                .setFullPage(true));
    }

    @Override
    public void close() {
        playwright.close();
        assertThat(problems).isEmpty();
    }
}
