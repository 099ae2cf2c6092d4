package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ParsedBodyTest {
    /** All requests together may hold 32 MB of a small heap, which is eight times the largest body. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/all-budgets-at-once-exceed-a-small-heap.md",
            withExceptions = AssertionError.class)
    void aBodyOfTinyRecordsIsParsedWithinTheRoomForRequests() {
        byte[] body = ("[" + "{},".repeat(100_000) + "{}]").getBytes(StandardCharsets.UTF_8);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Arguments.parse(body);
        long before = threads.getCurrentThreadAllocatedBytes();

        Arguments.parse(body);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * body.length);
    }
}
