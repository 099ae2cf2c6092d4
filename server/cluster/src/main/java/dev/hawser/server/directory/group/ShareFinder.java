package dev.hawser.server.directory.group;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.copy.DirectoryCopy;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds shares in this server's copy, and asks the directory's leader about the rest. It runs on the control loop. */
public final class ShareFinder {
    /** The most shares that one request can create. */
    public static final int MAX_CREATED_AT_ONCE = 10_000;

    private final DirectoryCopy copy;
    private final DirectoryClient client;

    private record Wanted(String name, long generation) {
        private static final Pattern WITH_GENERATION = Pattern.compile("(.*)\\*([0-9]{1,18})", Pattern.DOTALL);

        /** Undoes {@link Provenance#restoringName}. */
        static Wanted restoring(String asked) {
            String name = asked.substring(Provenance.RESTORING_PREFIX.length());
            Matcher parts = WITH_GENERATION.matcher(name);
            return parts.matches() ? new Wanted(parts.group(1), Long.parseLong(parts.group(2))) : new Wanted(name, 0);
        }
    }

    public ShareFinder(DirectoryCopy copy, DirectoryClient client) {
        this.copy = copy;
        this.client = client;
    }

    public void find(List<String> asked, boolean create, Answer<List<ShareEntry>> answer) {
        boolean partOfRestore =
                !asked.isEmpty() && asked.stream().allMatch(name -> name.startsWith(Provenance.RESTORING_PREFIX));
        List<Wanted> wanted = asked.stream()
                .map(name -> partOfRestore ? Wanted.restoring(name) : new Wanted(name, 0))
                .toList();
        Directory known = copy.latest();
        List<Wanted> missing = wanted.stream()
                .filter(share -> !isUsable(copy.shares().get(share.name)))
                .toList();
        try {
            missing.forEach(share -> Shares.checkName(share.name));
            Refusal.unless(
                    !create || missing.size() <= MAX_CREATED_AT_ONCE,
                    "one call creates at most %d shares",
                    MAX_CREATED_AT_ONCE);
        } catch (Refusal refusal) {
            answer.fail(refusal.problem());
            return;
        }
        Answer<Directory> lookUp = reading(answer, directory -> {
            directory.provenance().admit(partOfRestore);
            return wanted.stream()
                    .map(share -> usable(directory.shares().get(share.name), share.name, create))
                    .toList();
        });
        if (create && !missing.isEmpty()) {
            var command = new Command.CreateShares(
                    missing.stream().map(Wanted::name).toList(),
                    copy.shares().highestId(),
                    partOfRestore ? missing.stream().map(Wanted::generation).toList() : List.of());
            client.submit(command, answer.after(directory -> {
                if (wanted.stream().anyMatch(share -> directory.shares().get(share.name) == null)) {
                    // A deletion came in between, and the copy now knows of it.
                    find(asked, true, answer);
                } else {
                    lookUp.accept(directory);
                }
            }));
        } else if (known != null && missing.isEmpty() && known.provenance().phase() == Provenance.Phase.SERVING) {
            lookUp.accept(known);
        } else {
            client.refresh(lookUp);
        }
    }

    /** Finds the share that has the name now, even if it is being deleted. */
    public void findLatest(String name, Answer<ShareEntry> answer) {
        client.refresh(reading(answer, directory -> {
            directory.provenance().admit(false);
            ShareEntry share = directory.shares().get(name);
            if (share == null) {
                throw noSuchShare("'" + name + "'");
            }
            return share;
        }));
    }

    /** Finds those of the shares that have not been deleted. */
    public void findByIds(List<Integer> ids, Answer<List<ShareEntry>> answer) {
        Answer<Directory> lookUp = reading(answer, directory -> {
            int highest = directory.shares().highestId();
            for (int id : ids) {
                if (id < 1 || id > highest) {
                    throw noSuchShare("with the id " + id);
                }
            }
            return ids.stream()
                    .map(directory.shares()::get)
                    .filter(Objects::nonNull)
                    .toList();
        });
        Directory known = copy.latest();
        int highestKnown = copy.shares().highestId();
        if (known != null && ids.stream().allMatch(id -> id <= highestKnown)) {
            lookUp.accept(known);
        } else {
            client.refresh(lookUp);
        }
    }

    public void list(String prefix, Answer<List<ShareEntry>> answer) {
        client.refresh(reading(answer, directory -> {
            directory.provenance().admit(false);
            return directory.shares().withPrefix(prefix).stream()
                    .filter(ShareFinder::isUsable)
                    .toList();
        }));
    }

    private static boolean isUsable(@Nullable ShareEntry share) {
        return share != null && !share.deleting();
    }

    private static ShareEntry usable(@Nullable ShareEntry share, String name, boolean create) {
        if (share != null && !share.deleting()) {
            return share;
        }
        throw create
                ? new Refusal(Problem.Code.UNAVAILABLE, "an earlier share '" + name + "' is still being deleted")
                : noSuchShare("'" + name + "'");
    }

    private static Refusal noSuchShare(String description) {
        return new Refusal(Problem.Code.NO_SUCH_SHARE, "there is no share " + description + "; create it first");
    }

    private static <T> Answer<Directory> reading(Answer<T> answer, Function<Directory, T> read) {
        return answer.after(directory -> {
            try {
                answer.accept(read.apply(directory));
            } catch (Refusal refusal) {
                answer.fail(refusal.problem());
            }
        });
    }
}
