package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.Records;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test has an old type of its own, in which the process has not yet met an unknown field. */
class FirstUnknownFieldTest extends ClientStory {
    record Box(String number, @Nullable String owner) {}

    private long time = 100;

    @BeforeEach
    void storeOneBoxWithAnOwnerAndOneWithout() {
        run(tx -> {
            boxes(Box.class).overwrite(tx, "a", new Box("A", null));
            boxes(Box.class).overwrite(tx, "b", new Box("B", "Harborline"));
        });
    }

    @Test
    void aSwapKnowsTheRecordThatItReadAndCopiedBeforeItMetTheField() {
        record Old(String number) {}
        SharedMap<String, Old> old = boxes(Old.class);

        run(tx -> {
            Old first = Records.with(old.require(tx, "a"), "number", "C");
            old.put(tx, "a", old.require(tx, "b"));
            old.put(tx, "b", first);
        });

        assertStored(new Box("B", "Harborline"), new Box("C", null));
    }

    @Test
    void soDoesAPutWhoseRunMeetsTheFieldOnlyByDiscardingIt() {
        record Old(String number) {}
        SharedMap<String, Old> old = boxes(Old.class);

        run(tx -> {
            Old first = old.require(tx, "a");
            old.discard(tx, "b");
            old.put(tx, "b", first);
        });

        assertStored(new Box("A", null), new Box("A", null));
    }

    @Test
    void aBuiltRecordIsRefusedEvenIfItWasStoredBeforeTheRunMetTheField() {
        record Old(String number) {}
        SharedMap<String, Old> old = boxes(Old.class);

        assertThatThrownBy(() -> done(client.runAsync(tx -> {
                    old.put(tx, "c", new Old("B"));
                    old.discard(tx, "b");
                })))
                .hasCauseInstanceOf(MappingException.class);
        assertStored(new Box("A", null), new Box("B", "Harborline"));
    }

    @Test
    void aRecordKeptFromBeforeIsRefusedUntilItIsReadAgain() {
        record Old(String number) {}
        SharedMap<String, Old> old = boxes(Old.class);
        Old kept = old.require(client.snapshot(), "a");
        var unused = old.require(client.snapshot(), "b");

        assertThatThrownBy(() -> done(client.runAsync(tx -> old.put(tx, "c", kept))))
                .hasCauseInstanceOf(MappingException.class);
        assertStored(new Box("A", null), new Box("B", "Harborline"));

        Old again = old.require(client.snapshot(), "a");
        run(tx -> {
            assertThat(old.containsKey(tx, "c")).isFalse();
            old.put(tx, "c", again);
        });
        assertStored(new Box("A", null), new Box("B", "Harborline"), new Box("A", null));
    }

    private <T> SharedMap<String, T> boxes(Class<T> type) {
        return yard.map("boxes", type);
    }

    private void run(Consumer<Transaction> body) {
        var call = client.runAsync(body);
        commit(submitted(), ++time);
        done(call);
    }

    private void assertStored(Box... expected) {
        assertThat(boxes(Box.class).values(client.snapshot())).containsExactly(expected);
    }
}
