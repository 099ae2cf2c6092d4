package dev.hawser.bench.workload;

import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;

/** Every collection that a workload may keep in a share. Those that it does not use stay empty. */
public record Holdings(
        SharedMap<Integer, Container> containers,
        SharedMap<Integer, Slot> slots,
        SharedMap<Integer, Note> entries,
        SharedMap<String, Note> notes,
        SharedList<Note> jobs,
        SharedCounter lifts) {
    /** The key, among the notes, of the object that everybody rewrites. */
    public static final String HEADER = "header";

    public static Holdings of(Share share) {
        return new Holdings(
                share.map("containers", Integer.class, Container.class),
                share.map("slots", Integer.class, Slot.class),
                share.map("entries", Integer.class, Note.class),
                share.map("notes", Note.class),
                share.list("jobs", Note.class),
                share.counter("lifts"));
    }
}
