package dev.hawser.demo.harbour;

import dev.hawser.Hawser;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One part of the port, which is one share. */
record Area(Share share, Layout layout) {
    private static final Map<String, Layout> LAYOUTS = new TreeMap<>(Map.of(
            "port/berth/1", new Layout("MV Aurora", Layout.Kind.BERTH, 4, 11),
            "port/berth/2", new Layout("MV Kestrel", Layout.Kind.BERTH, 4, 11),
            "port/yard/A", new Layout("Block A", Layout.Kind.YARD, 5, 12),
            "port/yard/B", new Layout("Block B", Layout.Kind.YARD, 5, 12),
            "port/yard/C", new Layout("Block C", Layout.Kind.YARD, 5, 12),
            "port/yard/D", new Layout("Block D", Layout.Kind.YARD, 5, 12),
            "port/customs", new Layout("Customs", Layout.Kind.SIDING, 2, 12),
            "port/rail", new Layout("Rail siding", Layout.Kind.SIDING, 2, 12)));

    static List<Area> openAll(Hawser hawser) {
        return hawser.create(List.copyOf(LAYOUTS.keySet())).stream()
                .map(share -> new Area(share, Objects.requireNonNull(LAYOUTS.get(share.name()))))
                .toList();
    }

    /** Holds the layout, for consoles to draw. */
    SharedMap<String, Layout> about() {
        return share.map("about", Layout.class);
    }

    SharedMap<String, Box> slots() {
        return share.map("slots", Box.class);
    }

    SharedList<Lift> schedule() {
        return share.list("schedule", Lift.class);
    }

    SharedCounter lifts() {
        return share.counter("lifts");
    }

    SharedMap<String, Long> manifest() {
        return share.map("manifest", Long.class);
    }

    Map<String, Box> boxes(ReadContext context) {
        return slots().scan(context, null, null, Integer.MAX_VALUE);
    }

    List<String> emptySlots(ReadContext context) {
        List<String> empty = layout.slots();
        empty.removeAll(slots().keys(context));
        return empty;
    }
}
