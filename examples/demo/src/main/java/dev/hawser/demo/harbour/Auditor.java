package dev.hawser.demo.harbour;

import dev.hawser.InDoubtException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Checks, in each view that it is shown, that every container is in exactly one slot, whoever has moved it. */
final class Auditor {
    private final List<Area> areas;
    private final Set<String> numbers;
    private final AtomicLong views = new AtomicLong();
    private volatile @Nullable String violation;

    Auditor(List<Area> areas, Set<String> numbers) {
        this.areas = areas;
        this.numbers = numbers;
    }

    void check(Snapshot view) {
        try {
            faultIn(view).ifPresent(fault -> violation = fault);
            views.incrementAndGet();
        } catch (InDoubtException | ShareUnavailableException unreadable) {
            // The end of the doubt, or the return of the share, brings another view.
        }
    }

    long views() {
        return views.get();
    }

    Optional<String> violation() {
        return Optional.ofNullable(violation);
    }

    private Optional<String> faultIn(Snapshot view) {
        Set<String> missing = new HashSet<>(numbers);
        for (Area area : areas) {
            Map<String, Box> boxes = area.boxes(view);
            if (!area.layout().slots().containsAll(boxes.keySet())) {
                return Optional.of(area.layout().title() + " has a container outside its slots");
            }
            for (Box box : boxes.values()) {
                if (!missing.remove(box.number())) {
                    return Optional.of(box.number() + " is in two slots, or was never in the port");
                }
            }
        }
        return missing.stream().findAny().map(number -> number + " is in no slot");
    }
}
