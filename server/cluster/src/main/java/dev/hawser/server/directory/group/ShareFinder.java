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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds shares in this server's copy, and asks the directory's leader about the rest. It runs on the control loop. */
public final class ShareFinder {
    /** The most shares that one request can create. */
    public static final int MAX_CREATED_AT_ONCE = 10_000;

    private final DirectoryCopy copy;
    private final DirectoryClient client;

    public ShareFinder(DirectoryCopy copy, DirectoryClient client) {
        this.copy = copy;
        this.client = client;
    }

    public void find(List<String> asked, boolean create, Answer<List<ShareEntry>> answer) {
        boolean partOfRestore =
                !asked.isEmpty() && asked.stream().allMatch(name -> name.startsWith(Provenance.RESTORING_PREFIX));
        List<String> names = partOfRestore
                ? asked.stream()
                        .map(name -> name.substring(Provenance.RESTORING_PREFIX.length()))
                        .toList()
                : asked;
        Directory known = copy.latest();
        List<String> missing =
                names.stream().filter(name -> copy.shares().get(name) == null).toList();
        try {
            missing.forEach(Shares::checkName);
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
            return names.stream()
                    .map(name -> existing(directory.shares().get(name), "'" + name + "'"))
                    .toList();
        });
        if (create && !missing.isEmpty()) {
            client.submit(new Command.CreateShares(missing, partOfRestore), lookUp);
        } else if (known != null && missing.isEmpty() && known.provenance().phase() == Provenance.Phase.SERVING) {
            lookUp.accept(known);
        } else {
            client.refresh(lookUp);
        }
    }

    public void findByIds(List<Integer> ids, Answer<List<ShareEntry>> answer) {
        Answer<Directory> lookUp = reading(
                answer,
                directory -> ids.stream()
                        .map(id -> existing(directory.shares().get(id), "with the id " + id))
                        .toList());
        Directory known = copy.latest();
        if (known != null && ids.stream().allMatch(id -> known.shares().get(id) != null)) {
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

    private static ShareEntry existing(@Nullable ShareEntry share, String description) {
        if (share == null) {
            throw new Refusal(Problem.Code.NO_SUCH_SHARE, "there is no share " + description + "; create it first");
        }
        return share;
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
