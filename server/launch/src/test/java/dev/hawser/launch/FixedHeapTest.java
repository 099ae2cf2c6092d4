package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class FixedHeapTest {
    private static final Jdk OLD = new Jdk(Path.of("jdk-17"), 17);
    private static final Jdk NEW = new Jdk(Path.of("jdk-25"), 25);
    private static final String HUGE = "-XX:+UseTransparentHugePages";

    @Test
    void theCollectorIsOneThatGetsHugePages() {
        assertThat(options(NEW, HugePages.FOR_ALL_MEMORY))
                .containsExactly("-Xms2048m", "-Xmx2048m", "-XX:+AlwaysPreTouch", "-XX:+UseZGC", HUGE);
        assertThat(options(NEW, HugePages.FOR_PRIVATE_MEMORY)).contains("-XX:+UseShenandoahGC", HUGE);
        assertThat(options(NEW, HugePages.NEVER)).contains("-XX:+UseZGC").doesNotContain(HUGE);
        assertThat(options(OLD, HugePages.FOR_PRIVATE_MEMORY)).contains("-XX:+UseG1GC", HUGE);
    }

    @Test
    void anOperatorsOwnCollectorAndLimitWin() {
        assertThat(options(NEW, HugePages.FOR_PRIVATE_MEMORY, "-XX:+UseZGC", "-Xmx1g"))
                .containsExactly("-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch");
    }

    @Test
    void allCoresTouchTheHeapUnlessAnOperatorHasCountedTheThreads() {
        assertThat(options(NEW, HugePages.FOR_PRIVATE_MEMORY)).anyMatch(option -> option.contains("ParallelGCThreads"));
        assertThat(options(NEW, HugePages.FOR_PRIVATE_MEMORY, "-XX:ConcGCThreads=40"))
                .noneMatch(option -> option.contains("ParallelGCThreads"));
    }

    private static List<String> options(Jdk jdk, HugePages hugePages, String... given) {
        return FixedHeap.options(jdk, hugePages, 2048, List.of(given));
    }
}
