package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Converters;
import dev.hawser.Expression;
import dev.hawser.Hawser;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.RangeNotOpenException;
import dev.hawser.Ref;
import dev.hawser.ShareDeletedException;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import dev.hawser.UpdateResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No guard is dropped, no answer rests on half of the data, and one bad call fails alone. */
class TrueAnswersTest extends TwoProcesses {
    record Call(int eta, int etd) {
        Call {
            etd = etd == 0 ? eta + 12 : etd;
        }
    }

    record Box(String status, long weight) {}

    @Test
    void allGuardsOnOneFieldMustHold() throws Exception {
        SharedMap<String, Box> boxes = yard.map("boxes", Box.class);
        us.run(tx -> boxes.put(tx, "a", new Box("loaded", 1)));

        for (Update update : List.of(Update.set("weight", 2), Update.add("weight", 1))) {
            for (Update guarded : List.of(
                    update.onlyIf("status", "in yard").onlyIf("status", "loaded"),
                    update.onlyIf("status", "loaded").onlyIf("status", null))) {
                assertAborted(us.runAsync(tx -> boxes.update(tx, "a", guarded)).join(), AbortReason.GUARD_FAILED);
            }
        }
        us.run(tx -> boxes.update(
                tx, "a", Update.add("weight", 1).onlyIf("weight", 1).onlyIf("weight", 1L)));

        assertThat(boxes.get(us.snapshot(), "a")).isEqualTo(new Box("loaded", 2));
    }

    @Test
    void anUpdateReturnsWhatTheNextReadGives() throws Exception {
        record OldCall(int eta) {}
        SharedMap<String, Call> calls = yard.map("calls", Call.class);
        us.run(tx -> yard.map("calls", OldCall.class).put(tx, "a", new OldCall(100)));

        for (Update update : List.of(Update.add("eta", 24), Update.set("eta", 7), Update.set("etd", 0))) {
            UpdateResult result = us.transact(tx -> calls.update(tx, "a", update.returning("etd")));

            assertThat(result.getLong("etd"))
                    .isEqualTo(calls.require(us.snapshot(), "a").etd());
        }
    }

    @Test
    void anIndexOfAMapThatIsOpenInPartThrowsEvenIfThatPartHasAMatch() throws Exception {
        us.run(tx -> yard.map("slots", String.class).put(tx, "A-1", "box"));
        try (Hawser console = cluster.connect()) {
            Index<String, String, String> index = console.open(yard.name(), Range.of("slots", "A", "B"))
                    .map("slots", String.class)
                    .index(box -> box);

            assertThatThrownBy(() -> index.findAny(console.snapshot(), "box"))
                    .isInstanceOf(RangeNotOpenException.class);
        }
    }

    @Test
    void aCheckedExceptionFailsOnlyItsFetch() throws Exception {
        SharedMap<String, String> slots = yard.map("slots", String.class);

        assertThat(us.fetchAsync(now -> throwChecked(slots.size(now))))
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withCauseInstanceOf(IOException.class);

        us.run(tx -> slots.put(tx, "a", "box"));
    }

    @Test
    void aCheckedExceptionOfAConverterOrAnIndexMakesOnlyItsEntryUnreadable() throws Exception {
        class Seal {}
        Converters.register(Seal.class, String.class, seal -> "seal", text -> throwChecked(text));
        SharedMap<String, String> seals = yard.map("seals", String.class);
        us.run(tx -> seals.put(tx, "a", "broken"));

        assertThatThrownBy(() -> yard.map("seals", Seal.class).get(us.snapshot(), "a"))
                .isInstanceOf(MappingException.class);
        assertThat(seals.<String>index(text -> throwChecked(text)).unreadable(us.snapshot()))
                .containsOnlyKeys("a");
    }

    @Test
    void aBodySeesNothingOfItsOwnUpdateIfAComparisonInThatIsFalse() throws Exception {
        SharedMap<String, Box> boxes = yard.map("boxes", Box.class);
        var stored = new Box("light", 5);
        us.run(tx -> boxes.put(tx, "a", stored));
        Update load = Update.add("weight", 1)
                .andSet("status", "heavy")
                .onlyIf(Expression.field("weight").lessThan(5));

        var call = us.runAsync(tx -> {
            boxes.update(tx, "a", load);
            assertThat(boxes.get(tx, "a")).isEqualTo(stored);
        });

        assertAborted(call.join(), AbortReason.GUARD_FAILED);
    }

    @Test
    void aDeadReferenceDoesNotHideTheNewShareOfItsName() throws Exception {
        try (Hawser worker = cluster.connect()) {
            Ref<String> dead =
                    worker.remote(yard.name()).map("slots", String.class).ref("a");
            us.delete(yard.name(), us.locate(yard.name()).id());
            us.create(yard.name());
            SharedMap<String, String> slots = worker.remote(yard.name()).map("slots", String.class);

            worker.run(tx -> {
                assertThatThrownBy(() -> dead.get(tx)).isInstanceOf(ShareDeletedException.class);
                slots.put(tx, "a", "box");
            });

            assertThat(worker.<String>fetch(now -> slots.require(now, "a"))).isEqualTo("box");
        }
    }

    @Test
    void anIndexFindsBytesByTheirContents() throws Exception {
        SharedMap<String, byte[]> tags = yard.map("tags", byte[].class);
        us.run(tx -> tags.put(tx, "a", new byte[] {7}));
        Index<byte[], String, byte[]> index = tags.index(tag -> tag);

        assertThat(index.find(us.snapshot(), new byte[] {7})).containsOnlyKeys("a");
        us.run(tx -> tags.delete(tx, "a"));
        assertThat(index.find(us.snapshot(), new byte[] {7})).isEmpty();
    }

    /** Throws as Kotlin does. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T, E extends Exception> T throwChecked(Object cause) throws E {
        throw (E) new IOException(cause.toString());
    }
}
