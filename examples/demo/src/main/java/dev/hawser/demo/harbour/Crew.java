package dev.hawser.demo.harbour;

import dev.hawser.Hawser;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The work of one simulated process, a method for each kind of transaction. Each browses the snapshot for something to
 * do, so that the transaction reads only the slots that it uses.
 */
final class Crew {
    private static final int SCHEDULE_LENGTH = 5;

    private record Place(Area area, String slot, Box box) {}

    private final String name;
    private final List<Area> yards;
    private final List<Area> berths;

    Crew(String name, Hawser hawser) {
        this.name = name;
        List<Area> areas = Area.openAll(hawser);
        yards = areas.stream()
                .filter(area -> area.layout().kind() == Layout.Kind.YARD)
                .toList();
        berths = areas.stream()
                .filter(area -> area.layout().kind() == Layout.Kind.BERTH)
                .toList();
    }

    void restack(Transaction tx) {
        anyOf(placesIn(tx, yards)).ifPresent(place -> move(tx, place, yards));
    }

    /** Does the first job of a berth's schedule, or drops it if a planner has taken its container elsewhere. */
    void lift(Transaction tx, int berthIndex) {
        Area berth = berths.get(berthIndex);
        Map<String, Lift> jobs = berth.schedule().entries(tx);
        if (jobs.size() >= SCHEDULE_LENGTH) {
            Map.Entry<String, Lift> job = jobs.entrySet().iterator().next();
            boolean loads = job.getValue().direction() == Lift.Direction.LOAD;
            berth.schedule().remove(tx, job.getKey());
            for (Place place : placesIn(tx, loads ? yards : List.of(berth))) {
                if (place.box().number().equals(job.getKey()) && move(tx, place, loads ? List.of(berth) : yards)) {
                    berth.lifts().add(tx, 1);
                }
            }
        }
        for (int length = berth.schedule().size(tx); length < SCHEDULE_LENGTH; length++) {
            plan(tx, berth);
        }
    }

    /** Writes a sensor's reading without reading the container, on the condition that it is still in that slot. */
    void reportTemperature(Transaction tx) {
        double celsius = ThreadLocalRandom.current().nextInt(-190, -170) / 10.0;
        anyOf(placesIn(tx, yards).stream()
                        .filter(place -> place.box().celsius() != null)
                        .toList())
                .ifPresent(place -> place.area()
                        .slots()
                        .update(
                                tx,
                                place.slot(),
                                Update.set("celsius", celsius)
                                        .onlyIf("number", place.box().number())));
    }

    /** Reads and rewrites an object that every clerk wants, which gives the cluster a hot object to show. */
    void reviseManifest(Transaction tx) {
        Area berth = anyOf(berths).orElseThrow();
        berth.manifest()
                .put(tx, "revision", Objects.requireNonNullElse(berth.manifest().get(tx, "revision"), 0L) + 1);
    }

    /** Adds a job. The fuller the ship, the likelier it is a discharge, so that ships neither fill nor drain. */
    private void plan(Transaction tx, Area berth) {
        List<Place> aboard = placesIn(tx, List.of(berth));
        boolean loads =
                ThreadLocalRandom.current().nextInt(berth.layout().slots().size()) >= aboard.size();
        List<String> planned = berth.schedule().ids(tx);
        Optional<Box> box = anyOf((loads ? placesIn(tx, yards) : aboard)
                .stream()
                        .map(Place::box)
                        .filter(candidate -> !planned.contains(candidate.number()))
                        .toList());
        Lift.Direction direction = loads ? Lift.Direction.LOAD : Lift.Direction.DISCHARGE;
        box.ifPresent(chosen -> berth.schedule().append(tx, chosen.number(), new Lift(chosen.line(), direction)));
    }

    private boolean move(Transaction tx, Place from, List<Area> targets) {
        Area target = anyOf(targets).orElseThrow();
        String slot = anyOf(target.emptySlots(tx.unchecked())).orElse(null);
        Box box = from.area().slots().get(tx, from.slot());
        if (slot == null
                || box == null
                || !box.number().equals(from.box().number())
                || target.slots().containsKey(tx, slot)) {
            return false;
        }
        from.area().slots().delete(tx, from.slot());
        target.slots().put(tx, slot, box.movedBy(name));
        return true;
    }

    private List<Place> placesIn(Transaction tx, List<Area> areas) {
        List<Place> places = new ArrayList<>();
        for (Area area : areas) {
            area.boxes(tx.unchecked()).forEach((slot, box) -> places.add(new Place(area, slot, box)));
        }
        return places;
    }

    private static <T> Optional<T> anyOf(List<T> choices) {
        return choices.isEmpty()
                ? Optional.empty()
                : Optional.of(choices.get(ThreadLocalRandom.current().nextInt(choices.size())));
    }
}
