package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    /** Prints addresses until it has gone once round the whole range. */
    static final class Greedy {
        public static void main(String[] arguments) {
            Stream.generate(FreePorts::nextAddress).limit(22_000).forEach(System.out::println);
        }
    }

    @Test
    void anotherJvmKeepsOffAPortThatNobodyListensOnYet() throws IOException {
        String reserved = FreePorts.nextAddress();

        List<String> others;
        try (var lines = ChildJvm.of(Greedy.class).start().inputReader()) {
            others = lines.lines().toList();
        }

        assertThat(others).isNotEmpty().doesNotContain(reserved);
    }
}
