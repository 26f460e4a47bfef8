package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowSizeTest {
    @Test
    void oneBurstOfRefusalsCutsTheWindowOnce() {
        int size = 30_000;
        for (int running = 24_000; running > 13_000; running -= 1_000) {
            size = Window.nextSize(size, running, 1);
        }
        assertThat(size).isEqualTo(12_000);
    }

    @Test
    void lastingRefusalsCloseItAsFarAsItGoes() {
        int size = 30_000;
        for (int i = 0; i < 10; i++) {
            size = Window.nextSize(size, size, 1);
        }
        assertThat(size).isEqualTo(64);
    }

    @Test
    void slowCallsDoNotKeepOthersOutOnceTheRefusalsEnd() {
        int slow = 8_000;
        assertThat(Window.nextSize(Window.nextSize(64, slow, 0), slow, 0)).isGreaterThan(slow);
    }
}
