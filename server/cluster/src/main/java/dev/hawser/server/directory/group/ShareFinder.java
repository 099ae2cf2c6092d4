package dev.hawser.server.directory.group;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.directory.copy.DirectoryCopy;
import dev.hawser.server.peers.Paths;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds shares in this server's copy, and asks the directory's leader about the rest. It runs on the control loop. */
public final class ShareFinder {
    /** The most shares that one request can create. */
    public static final int MAX_CREATED_AT_ONCE = 10_000;

    private final DirectoryCopy copy;
    private final DirectoryClient client;
    private final Paths paths;

    private record Wanted(String name, long generation) {
        private static final Pattern WITH_GENERATION = Pattern.compile("(.*)\\*([0-9]{1,18})", Pattern.DOTALL);

        /** Undoes {@link Provenance#restoringName}. */
        static Wanted restoring(String asked) {
            String name = asked.substring(Provenance.RESTORING_PREFIX.length());
            Matcher parts = WITH_GENERATION.matcher(name);
            return parts.matches() ? new Wanted(parts.group(1), Long.parseLong(parts.group(2))) : new Wanted(name, 0);
        }
    }

    private record Search(List<Wanted> wanted, boolean partOfRestore) {
        static Search of(List<String> asked) {
            boolean partOfRestore =
                    !asked.isEmpty() && asked.stream().allMatch(name -> name.startsWith(Provenance.RESTORING_PREFIX));
            return new Search(
                    asked.stream()
                            .map(name -> partOfRestore ? Wanted.restoring(name) : new Wanted(name, 0))
                            .toList(),
                    partOfRestore);
        }

        /** It names all the shares, since each gateway that gets a copy of the order may lack others. */
        Command creation(List<Integer> lostGroups, long filler) {
            return new Command.CreateShares(
                    wanted.stream().map(Wanted::name).toList(),
                    partOfRestore ? wanted.stream().map(Wanted::generation).toList() : List.of(),
                    partOfRestore ? List.of() : lostGroups,
                    filler);
        }

        List<ShareEntry> in(Directory directory, boolean create) {
            directory.provenance().admit(partOfRestore);
            return wanted.stream()
                    .map(share -> usable(directory.shares().get(share.name), share.name, create))
                    .toList();
        }
    }

    public ShareFinder(DirectoryCopy copy, DirectoryClient client, Paths paths) {
        this.paths = paths;
        this.copy = copy;
        this.client = client;
    }

    public void find(List<String> asked, Answer<List<ShareEntry>> answer) {
        Search search = Search.of(asked);
        if (isValid(search, false, answer)) {
            withDirectoryFor(search, reading(answer, directory -> search.in(directory, false)));
        }
    }

    /** Finds the shares, and creates those that are missing once that has been confirmed. */
    public void create(List<String> asked, long filler, Confirmation confirmation, Answer<List<ShareEntry>> answer) {
        Search search = Search.of(asked);
        if (!isValid(search, true, answer)) {
            return;
        }
        Answer<Directory> lookUp = reading(answer, directory -> search.in(directory, true));
        Ticket ticket = confirmation.ticket();
        if (ticket != null) {
            client.submit(
                    new Command.Ordered(ticket, Orders.NO_SUBJECT, search.creation(lostGroups(), filler)),
                    () -> create(asked, filler, confirmation.withoutTicket(), answer),
                    lookUp);
            return;
        }
        withDirectoryFor(search, answer.after(directory -> {
            if (search.wanted.stream().anyMatch(share -> directory.shares().get(share.name) == null)) {
                confirmation.ask().accept(client.drawTicket());
            } else {
                lookUp.accept(directory);
            }
        }));
    }

    private List<Integer> lostGroups() {
        Directory directory = copy.latest();
        return IntStream.rangeClosed(
                        1, directory == null ? 0 : directory.layout().highestGroup())
                .filter(group -> paths.leaders().group(group).seemsLost())
                .boxed()
                .toList();
    }

    private boolean isValid(Search search, boolean create, Answer<?> answer) {
        List<Wanted> missing = missing(search);
        try {
            missing.forEach(share -> Shares.checkName(share.name));
            Refusal.unless(
                    !create || missing.size() <= MAX_CREATED_AT_ONCE,
                    "one call creates at most %d shares",
                    MAX_CREATED_AT_ONCE);
            return true;
        } catch (Refusal refusal) {
            answer.fail(refusal.problem());
            return false;
        }
    }

    private List<Wanted> missing(Search search) {
        return search.wanted.stream()
                .filter(share -> !isUsable(copy.shares().get(share.name)))
                .toList();
    }

    /** Answers with this server's copy if that has all the shares, and otherwise with a fresh directory. */
    private void withDirectoryFor(Search search, Answer<Directory> answer) {
        Directory known = copy.latest();
        if (known != null
                && missing(search).isEmpty()
                && known.provenance().phase() == Provenance.Phase.SERVING
                && copy.fork() == null) {
            answer.accept(known);
        } else {
            client.refresh(answer);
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
            return directory.shares().withPrefix(prefix);
        }));
    }

    private static boolean isUsable(@Nullable ShareEntry share) {
        return share != null && !share.deleting();
    }

    private static ShareEntry usable(@Nullable ShareEntry share, String name, boolean create) {
        if (share != null && !share.deleting()) {
            return share;
        }
        if (!create) {
            throw noSuchShare("'" + name + "'");
        }
        throw share != null
                ? new Refusal(Problem.Code.UNAVAILABLE, "an earlier share '" + name + "' is still being deleted")
                : new Refusal(
                        Problem.Code.NO_SUCH_SHARE,
                        "the share '" + name + "' was deleted before it could be opened; create it again");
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
