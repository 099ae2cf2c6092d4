package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What does not fit its type gives an error that names the key and the cause, and harms nothing else. */
class WrongTypesTest extends TwoProcesses {
    record Box(String number, int weight) {
        Box {
            if (weight < 0) {
                throw new IllegalArgumentException("a weight is negative");
            }
        }
    }

    record Lax(String number, int weight) {}

    @Test
    void anUnreadableObjectIsNamedAndStopsAnIndexUntilItIsRepaired() throws Exception {
        stock();
        Index<String, String, Box> byNumber = boxes().index(Box::number);
        us.run(tx -> yard.map("boxes", Lax.class).put(tx, "a", new Lax("X", -1)));

        assertFails(tx -> byNumber.find(tx, "Y"), "boxes/a", "a weight is negative", "skippingUnreadable");
        assertFails(tx -> byNumber.findAny(tx, "X"), "boxes/a");
        assertThat(byNumber.findAny(us.snapshot(), "Y")).isEqualTo(Map.entry("b", new Box("Y", 2)));
        assertThat(byNumber.skippingUnreadable().find(us.snapshot(), "Y")).containsOnlyKeys("b");
        assertThat(byNumber.skippingUnreadable().findAny(us.snapshot(), "X")).isNull();
        assertThat(byNumber.unreadable(us.snapshot())).containsOnlyKeys("a");
        assertFails(tx -> boxes().get(tx, "a"), yard.name() + ":boxes/a", "a weight is negative");
        assertFails(tx -> boxes().values(tx), "boxes/a", "a weight is negative");

        us.run(tx -> boxes().put(tx, "a", new Box("X", 3)));
        assertThat(byNumber.find(us.snapshot(), "X")).containsOnlyKeys("a");
        assertThat(byNumber.unreadable(us.snapshot())).isEmpty();
    }

    @Test
    void anEntryForWhichTheIndexsFunctionThrowsCountsAsUnreadable() throws Exception {
        stock();
        Index<Integer, String, Box> index = boxes().index(box -> 10 / (box.weight() - 1));

        assertFails(tx -> index.find(tx, 10), "boxes/a", "by zero");
        assertThat(index.skippingUnreadable().find(us.snapshot(), 10)).containsOnlyKeys("b");
        assertThat(index.unreadable(us.snapshot()).get("a")).hasMessageContainingAll("boxes/a", "by zero");
    }

    @Test
    void aFieldThatWasWrittenWithAnotherTypeIsNamedWithBothLikelyCauses() throws Exception {
        record Careless(String number, double weight) {}
        us.run(tx -> yard.map("boxes", Careless.class).put(tx, "a", new Careless("X", 12.5)));

        assertFails(tx -> boxes().get(tx, "a"), "Box.weight", "its writer has the wrong type", "type has changed");
    }

    @Test
    void anUnreadableEntryOfAMapOrListCanBeDiscarded() throws Exception {
        record Ship(String name) {}
        SharedList<Box> list = yard.list("plan", Box.class);
        us.run(tx -> {
            yard.map("plan", Ship.class).put(tx, "a", new Ship("Ada"));
            yard.list("plan", Ship.class).append(tx, "a", new Ship("Ada"));
        });
        record Crane(int number) {}

        assertFails(tx -> yard.list("plan", Crane.class).remove(tx, "a"), "plan/a", "[name]", "discard");
        us.run(tx -> {
            yard.map("plan", Crane.class).discard(tx, "a");
            yard.list("plan", Crane.class).discard(tx, "a");
        });

        assertThat(yard.map("plan", Ship.class).size(us.snapshot())).isZero();
        assertThat(list.ids(us.snapshot())).isEmpty();
    }

    @Test
    void anUnreadableHeadOfAQueueCanBeDiscarded() throws Exception {
        SharedQueue<Box> gate = yard.queue("gate", Box.class);
        us.run(tx -> {
            yard.queue("gate", String.class).append(tx, "no box");
            gate.append(tx, new Box("X", 1));
        });

        assertFails(gate::poll, "gate/", "plain value");
        us.run(gate::discard);
        assertThat(gate.peek(us.snapshot())).isEqualTo(new Box("X", 1));
    }

    @Test
    void theWrongTypeOfKeyIsAnErrorEvenIfTheMapWasFirstUsedWhileEmpty() throws Exception {
        SharedMap<Long, Box> wrong = yard.map("boxes", Long.class, Box.class);
        assertThat(wrong.get(us.snapshot(), 1L)).isNull();
        stock();
        us.run(tx -> yard.set("seen", Long.class).add(tx, 7L));

        assertFails(tx -> wrong.get(tx, 1L), "INTEGER keys", "STRING keys", "boxes/a");
        assertFails(tx -> wrong.put(tx, 1L, new Box("Z", 1)), "boxes/a");
        assertFails(wrong::size, "boxes/a");
        assertFails(tx -> yard.set("seen", String.class).elements(tx), "seen/7");
    }

    @Test
    void anUnrelatedRecordIsNeitherReadNorMergedButMayOverwrite() throws Exception {
        record Ship(String name, int bays) {}
        record Customer(String name, String email) {}
        record Invoice(long number, String payer) {}
        stock();
        SharedMap<String, Ship> ships = yard.map("boxes", Ship.class);

        assertFails(tx -> ships.get(tx, "a"), "boxes/a", "[number, weight]", "[bays, name]");
        assertFails(tx -> ships.put(tx, "a", new Ship("Ada", 9)), "boxes/a", "[number, weight]", "overwrite");
        assertFails(tx -> ships.update(tx, "a", Update.set("bays", 9)), "boxes/a", "another type");
        assertFails(tx -> yard.map("boxes", Customer.class).put(tx, "a", new Customer("A", "a@b")), "[number, weight]");
        assertFails(tx -> yard.map("boxes", Invoice.class).put(tx, "a", new Invoice(1, "A")), "[weight]");
        assertFails(tx -> yard.map("boxes", Invoice.class).update(tx, "a", Update.set("payer", "A")), "Invoice.number");
        assertFails(tx -> yard.map("boxes", String.class).get(tx, "a"), "boxes/a", "a record");
        assertFails(tx -> yard.map("boxes", String.class).put(tx, "a", "empty"), "boxes/a", "[number, weight]");
        assertFails(tx -> yard.map("boxes", String.class).delete(tx, "a"), "boxes/a", "discard");

        us.run(tx -> ships.overwrite(tx, "a", new Ship("Ada", 9)));
        assertThat(ships.get(us.snapshot(), "a")).isEqualTo(new Ship("Ada", 9));
    }

    @Test
    void anObjectWhoseKnownFieldsAreAllNullIsNotTakenForAnotherType() throws Exception {
        record Newer(@Nullable String box, boolean reserved) {}
        record Declared(@Nullable String box) {}
        record Undeclared(String box) {}
        SharedMap<String, Newer> slots = yard.map("slots", Newer.class);
        us.run(tx -> List.of("a", "b").forEach(key -> slots.put(tx, key, new Newer(null, true))));

        us.run(tx -> yard.map("slots", Declared.class).update(tx, "a", Update.set("box", "X")));
        us.run(tx -> yard.map("slots", Undeclared.class).update(tx, "b", Update.set("box", "Y")));

        assertThat(slots.values(us.snapshot())).containsExactly(new Newer("X", true), new Newer("Y", true));
    }

    @Test
    void aRecordReplacesAPlainValueThatArrivesAfterItsSnapshot() {
        SharedMap<String, String> texts = yard.map("boxes", String.class);
        assertNoConflict(tx -> boxes().put(tx, "a", new Box("X", 1)), tx -> texts.put(tx, "a", "empty"));

        assertFails(tx -> texts.get(tx, "a"), "a record");
    }

    @Test
    void anUpdateOfAPlainValueIsAborted() throws Exception {
        us.run(tx -> yard.map("boxes", String.class).put(tx, "a", "empty"));
        assertAborted(
                us.runAsync(tx -> boxes().update(tx, "a", Update.set("weight", 1)))
                        .join(),
                AbortReason.GUARD_FAILED);
    }

    @Test
    @SuppressWarnings("NullAway")
    void aNullKeyAndAChangeToWhatWasReadAreExplained() throws Exception {
        record Route(List<String> ports, Set<String> tags, Map<String, Integer> bays) {}
        SharedMap<String, Route> routes = yard.map("routes", Route.class);
        us.run(tx -> routes.put(tx, "a", new Route(List.of("Oslo"), Set.of("cold"), Map.of("fore", 1))));
        Route route = routes.require(us.snapshot(), "a");

        assertThatThrownBy(() -> routes.get(us.snapshot(), null)).hasMessage("A key in 'routes' cannot be null.");
        List<Runnable> changes = List.of(
                () -> route.ports().add("Riga"),
                () -> route.ports().sort(null),
                () -> route.ports().clear(),
                () -> route.tags().remove("cold"),
                () -> route.bays().merge("fore", 1, Integer::sum),
                () -> route.bays().remove("fore"),
                () -> routes.keys(us.snapshot()).add("b"));
        for (Runnable change : changes) {
            assertThatThrownBy(change::run)
                    .isInstanceOf(UnsupportedOperationException.class)
                    .hasMessageContaining("Change a copy");
        }
    }

    private SharedMap<String, Box> boxes() {
        return yard.map("boxes", Box.class);
    }

    private void stock() throws Exception {
        us.run(tx -> {
            boxes().put(tx, "a", new Box("X", 1));
            boxes().put(tx, "b", new Box("Y", 2));
        });
    }

    private void assertFails(Consumer<Transaction> body, String... parts) {
        assertThatThrownBy(() -> us.run(body))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll(parts);
    }
}
