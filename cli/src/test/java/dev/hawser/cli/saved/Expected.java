package dev.hawser.cli.saved;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a saved cluster had been told when it was killed. It is saved as JSON, so its components keep their names.
 *
 * @param merged whether its data groups had been merged into one
 * @param shareIds every share's id, by name
 * @param groups the group of each share that was moved, or was moving
 * @param contents the objects of all shares that the load left alone
 * @param transfers the load's calls, by the transfer's number
 * @param calls the other calls
 * @param fenced ids that were resolved before any use
 * @param unused ids that the application had made, and had not used yet
 * @param inDoubt the ids of the attempts that the status showed as prepared just before the end
 * @param billing null in the folders of builds that kept no history
 */
record Expected(
        int stores,
        int gateways,
        boolean secured,
        boolean merged,
        Map<String, Integer> shareIds,
        Map<String, Integer> groups,
        List<String> deleted,
        Map<String, List<String>> contents,
        Map<Integer, Call> transfers,
        List<Call> calls,
        List<String> fenced,
        List<String> unused,
        List<String> inDoubt,
        @Nullable Billing billing) {
    static final String ARCHIVE = ".zip.gz";
    static final String FILE = "expected.json";

    enum Told {
        COMMITTED,
        NOTHING_WRITTEN,
        UNKNOWN
    }

    /** The time is that of a commit, and otherwise 0. */
    record Call(String id, Told told, long time) {}
}
