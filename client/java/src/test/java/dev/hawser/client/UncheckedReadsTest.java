package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.wire.ToGateway;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UncheckedReadsTest extends ClientStory {
    @Test
    @ExpectedToFail("journal/bugs/an-unchecked-read-does-not-wait-for-a-doubt.md")
    void aBodyWaitsForADoubtThatItMeetsInAnUncheckedRead() {
        gateway.send(entry(YARD, 101, foreign(1), doubt(foreign(1), "slot")), end(101));
        var call = client.runAsync(tx -> {
            var unused = Raw.reader(tx.unchecked(), "yard").get(Key.of("slot"));
            write(tx, "yard", "note", "text");
        });
        loop.passMillis(100);
        assertThat(call).isNotDone();

        gateway.send(entry(YARD, 102, foreign(1), settle(foreign(1))), end(102));
        loop.passMillis(100);

        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(1);
    }
}
