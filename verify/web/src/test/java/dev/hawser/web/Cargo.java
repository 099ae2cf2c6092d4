package dev.hawser.web;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The Java half of a round trip: it writes every kind of value and collection, and reads what TypeScript made of them. */
final class Cargo {
    record Seal(String issuer, long serial) {}

    record Item(
            String name,
            int weightKg,
            double fraction,
            long huge,
            UUID id,
            Instant at,
            BigDecimal price,
            Set<String> tags,
            Map<String, Seal> seals,
            @Nullable List<String> notes,
            Ref<Item> next) {}

    record Shift(LocalDate day, int crane) {}

    sealed interface Job {
        record Lift(String box) implements Job {}

        record Pause(int minutes) implements Job {}
    }

    private final Hawser hawser;
    private final Share share;
    private final SharedMap<Integer, Item> items;

    Cargo(Hawser hawser) {
        this.hawser = hawser;
        share = hawser.create("cargo");
        items = share.map("items", Integer.class, Item.class);
    }

    String write() throws OutcomeUnknownException {
        hawser.run(tx -> {
            items.put(tx, -1, item(21_000));
            share.list("route", String.class).append(tx, "b", "Bergen");
            share.queue("log", String.class).append(tx, "from Java");
            share.counter("count").add(tx, 40);
        });
        return "written";
    }

    String check() throws OutcomeUnknownException {
        return hawser.transact(tx -> List.of(
                        item(22_000).equals(items.get(tx, -1)),
                        items.get(tx, 300) != null,
                        share.list("route", String.class).entries(tx),
                        share.queue("log", String.class).values(tx),
                        share.counter("count").get(tx))
                .toString());
    }

    String writeJobs() throws OutcomeUnknownException {
        hawser.run(tx -> jobs().put(tx, new Shift(LocalDate.of(2027, 1, 5), 300), new Job.Lift("X")));
        return "written";
    }

    String checkJobs() throws OutcomeUnknownException {
        return hawser.transact(tx -> jobs().entries(tx).toString());
    }

    private SharedMap<Shift, Job> jobs() {
        return share.map("jobs", Shift.class, Job.class);
    }

    private Item item(int weightKg) {
        return new Item(
                "Å ⚓",
                weightKg,
                0.25,
                Long.MAX_VALUE,
                UUID.fromString("123e4567-e89b-12d3-a456-426614174000"),
                Instant.ofEpochSecond(1_800_000_000, 5),
                new BigDecimal("12.50"),
                Set.of("cold", "dry"),
                Map.of("door", new Seal("customs", 7)),
                null,
                items.ref(300));
    }
}
