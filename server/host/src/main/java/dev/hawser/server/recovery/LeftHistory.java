package dev.hawser.server.recovery;

import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.store.history.CarriedHistory.Kept;
import dev.hawser.server.store.history.HeldBlocks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The history that a recovered cluster will lack, though an old server has it, or may.
 *
 * @param parts what only sealed folders have whose files are not taken over
 * @param wholeAfter the new cluster's history is whole from this time to the recovery
 * @param unsealed the stores that may have commits up to that time, or none if the history is whole from its beginning
 */
public record LeftHistory(List<Part> parts, long wholeAfter, List<Integer> unsealed) {
    /**
     * Some of a group's commits between two cluster times.
     *
     * @param isServerDropped if not, the server stays, but its files may be from another history of the group
     */
    public record Part(int group, int server, long afterTime, long throughTime, boolean isServerDropped) {}

    static LeftHistory of(
            List<SealedFolder> folders, List<HeldBlocks> replayed, List<Kept> kept, Layout old, List<Integer> stores) {
        List<HeldBlocks> carried = new ArrayList<>(replayed);
        for (Kept each : kept) {
            folders.stream()
                    .filter(folder ->
                            stores.contains(folder.server()) && each.stores().contains(folder.server()))
                    .flatMap(folder -> filesOf(folder, each.group(), each.index()))
                    .forEach(carried::add);
        }
        carried.sort(Comparator.comparingLong(HeldBlocks::after));
        List<Part> parts = new ArrayList<>();
        long wholeAfter = 0;
        for (int group : kept.stream().map(Kept::group).distinct().toList()) {
            List<HeldBlocks> runs = new ArrayList<>();
            carried.stream().filter(some -> some.group() == group).forEach(some -> some.joinTo(runs));
            long end = kept.stream()
                    .filter(each -> each.group() == group)
                    .mapToLong(Kept::index)
                    .max()
                    .orElseThrow();
            for (SealedFolder folder : folders) {
                List<HeldBlocks> left = filesOf(folder, group, end)
                        .filter(file -> file.hasCommits()
                                && runs.stream()
                                        .noneMatch(
                                                run -> run.after() <= file.after() && file.through() <= run.through()))
                        .toList();
                if (!left.isEmpty()) {
                    parts.add(new Part(
                            group,
                            folder.server(),
                            left.get(0).startTime(),
                            left.get(left.size() - 1).endTime(),
                            !stores.contains(folder.server())));
                }
            }
            long start = runs.isEmpty() ? 0 : runs.get(runs.size() - 1).startTime();
            if (start > old.group(group).bornAfter()) {
                wholeAfter = Math.max(wholeAfter, start);
            }
        }
        boolean mayLackMore = wholeAfter > 0 && folders.stream().anyMatch(LeftHistory::keepsHistory);
        return new LeftHistory(parts, wholeAfter, mayLackMore ? unsealedStores(folders, old) : List.of());
    }

    /** A store that has just been given its replicas may have no file yet. */
    private static boolean keepsHistory(SealedFolder folder) {
        return !folder.history().isEmpty()
                || (!folder.logs().isEmpty() && folder.limits().maxBytes() > 0);
    }

    private static List<Integer> unsealedStores(List<SealedFolder> folders, Layout old) {
        return old.members().stream()
                .filter(server -> server.member().store())
                .map(ServerEntry::id)
                .filter(store -> folders.stream().noneMatch(folder -> folder.server() == store))
                .toList();
    }

    private static Stream<HeldBlocks> filesOf(SealedFolder folder, int group, long index) {
        return folder.history().stream()
                .filter(file -> file.group() == group)
                .map(file -> file.upTo(index))
                .filter(file -> file.after() < file.through());
    }

    public boolean isEmpty() {
        return parts.isEmpty() && unsealed.isEmpty();
    }

    /** Returns the groups that lose history with a server that is left out. */
    public List<Integer> groupsOfDroppedServers() {
        return parts.stream()
                .filter(Part::isServerDropped)
                .map(Part::group)
                .distinct()
                .toList();
    }
}
