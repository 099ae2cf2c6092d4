package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.ShareInspector;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Every kind of collection and of write, in a ship's share and a quay's. */
final class Sample {
    enum Status {
        ABOARD,
        LANDED
    }

    record Box(String number, Status status, int weightKg, BigDecimal duty, Instant due, List<String> seals) {}

    record Slot(Ref<Box> box) {}

    /** An earlier version of {@link Crane}. */
    record OldCrane(String name, int lifts) {}

    record Crane(String name, double lifts, int reachMetres) {
        Crane {
            name = name.strip();
        }
    }

    private final Share ship;
    private final Share quay;
    private final SharedMap<String, Box> aboard;

    Sample(Hawser hawser, String name) {
        List<Share> shares = hawser.create(List.of(name + "/ship", name + "/quay"));
        ship = shares.get(0);
        quay = shares.get(1);
        aboard = ship.map("boxes", Box.class);
    }

    static Box box(String number) {
        return new Box(
                number,
                Status.ABOARD,
                21_000,
                new BigDecimal("12.50"),
                Instant.parse("2030-01-02T03:04:05Z"),
                List.of("Zoll", "海关"));
    }

    /** Returns bodies that commit if they are run in this order. */
    List<Consumer<Transaction>> writes() {
        var plan = ship.list("plan", Box.class);
        var jobs = quay.queue("jobs", String.class);
        return List.of(
                tx -> List.of("a", "b", "c", "d").forEach(number -> {
                    aboard.put(tx, number, box(number));
                    plan.append(tx, number, box(number));
                    jobs.append(tx, "lift " + number);
                    quay.set("expected", String.class).add(tx, number);
                }),
                tx -> quay.map("slots", Integer.class, Slot.class).put(tx, -7, new Slot(aboard.ref("a"))),
                tx -> quay.map("cranes", OldCrane.class).put(tx, "north", new OldCrane(" North ", 5)),
                tx -> aboard.moveTo(tx, "b", quay.map("boxes", Box.class)),
                tx -> aboard.delete(tx, "c"),
                tx -> aboard.update(tx, "d", Update.set("status", Status.LANDED).onlyIf("status", Status.ABOARD)),
                tx -> plan.moveBefore(tx, "d", "a"),
                tx -> plan.insertAfter(tx, "d", "e", box("e")),
                tx -> plan.remove(tx, "b"),
                tx -> jobs.poll(tx),
                tx -> quay.set("expected", String.class).remove(tx, "c"),
                tx -> quay.counter("berths").bounded(0, 3).add(tx, 3));
    }

    /**
     * Returns bodies that a group may deny. A log holds them all the same, so a later build that judged one differently would show a
     * write that its sender was told had failed.
     */
    List<Consumer<Transaction>> doubtfulWrites() {
        var cranes = quay.map("cranes", Crane.class);
        return List.of(
                tx -> aboard.update(tx, "d", Update.set("weightKg", 1).onlyIf("status", Status.ABOARD)),
                tx -> aboard.update(tx, "c", Update.set("weightKg", 2)),
                tx -> quay.counter("berths").bounded(0, 3).add(tx, 1),
                tx -> cranes.update(tx, "north", Update.set("name", " South ").onlyIf("name", "North")),
                tx -> cranes.update(tx, "north", Update.set("reachMetres", 40).onlyIf("reachMetres", 0)),
                tx -> {
                    cranes.update(tx, "north", Update.set("lifts", 6.0).onlyIf("lifts", 5.0));
                    ship.counter("lifts").add(tx, 1);
                });
    }

    /** Returns the box that the quay's slot refers to. */
    Box boxInTheSlot(Snapshot snapshot) {
        return Objects.requireNonNull(quay.map("slots", Integer.class, Slot.class)
                .require(snapshot, -7)
                .box()
                .get(snapshot));
    }

    /** Returns a line for each object, by share. */
    static Map<String, List<String>> contents(Hawser hawser, Collection<String> names) {
        List<Share> shares = hawser.open(List.copyOf(names));
        Snapshot snapshot = hawser.snapshot();
        Map<String, List<String>> contents = new TreeMap<>();
        for (Share share : shares) {
            ShareInspector inspector = share.inspector();
            List<String> lines = new ArrayList<>();
            for (String collection : inspector.collections(snapshot)) {
                inspector
                        .items(snapshot, collection)
                        .forEach(item -> lines.add(collection + " " + item.key() + " " + item.json()));
            }
            contents.put(share.name(), lines);
        }
        return contents;
    }
}
