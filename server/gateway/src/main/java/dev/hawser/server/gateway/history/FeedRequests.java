package dev.hawser.server.gateway.history;

import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.peers.ConsumerChange;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Carries out one request of a consumer, for an identity. */
public record FeedRequests(Exchange exchange, Identity identity, Asker asker, Answer<ToProcess> answer) {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}._/-]{1,100}");
    private static final String NO_CONSUMER = "*";

    /**
     * What version 10 leaves open about a session.
     *
     * @param takesNotesForData whether its consumers would fail at the notes that later releases write. A backup needs them
     * @param createsOnPurpose whether it opens a missing consumer only in order to create it
     */
    public record Asker(boolean takesNotesForData, boolean createsOnPurpose) {}

    public void take(ToGateway.FeedRequest request) {
        Layout layout = exchange.catalog.layout();
        Problem problem = problemWith(request);
        if (problem != null) {
            answer.fail(problem);
        } else if (request instanceof ToGateway.RestoreConsumer restore) {
            exchange.catalog.read(true, exchange.routes.loop(), answer.after(directory -> restore(restore, directory)));
        } else if (layout == null || exchange.catalog.awaitsRestore()) {
            fail(Problem.Code.UNAVAILABLE, "this cluster serves nothing until 'hawser restore' has finished");
        } else if (request instanceof ToGateway.ReadFeed read && read.after().equals(HistoryPosition.BEFORE_RESTORE)) {
            exchange.catalog.read(
                    false, exchange.routes.loop(), answer.after(directory -> tellOfRestore(read, directory)));
        } else if (request instanceof ToGateway.ReadFeed read) {
            Pages.read(exchange, layout, read, answer.after(page -> give(PageFilter.apply(read, page))));
        } else if (request instanceof ToGateway.FindTime find) {
            exchange.catalog.read(false, exchange.routes.loop(), answer.after(directory -> findTime(find, directory)));
        } else if (request instanceof ToGateway.FindEnd find) {
            long end = exchange.catalog.lineage().pastPossibleLosses(find.time(), exchange.catalog.outcomesFrom());
            answer.accept(new ToProcess.TimeFound(find.request(), end));
        } else if (request instanceof ToGateway.AskPresent ask) {
            listShares(ask);
        } else if (request instanceof ToGateway.OpenFeed open) {
            open(open, layout);
        } else if (request instanceof ToGateway.ResumeFeed resume) {
            resume(resume, layout);
        } else if (request instanceof ToGateway.CreateFeed create) {
            create(create, layout);
        } else if (request instanceof ToGateway.KeepPosition keep) {
            change(
                    ConsumerChange.Kind.KEEP_POSITION,
                    entry(keep.consumer(), keep.serial(), "", keep.position()),
                    found -> {
                        if (found.consumers().stream()
                                .anyMatch(kept ->
                                        kept.serial() == keep.serial() || keep.serial() == ConsumerEntry.BY_NAME)) {
                            reply(request, found.highest(), found.consumers());
                        } else {
                            fail(Problem.Code.INVALID, "the consumer '%s' has been removed".formatted(keep.consumer()));
                        }
                    });
        } else if (request instanceof ToGateway.RemoveConsumer remove) {
            change(
                    exchange.catalog.clusterVersion() >= ConsumerEntry.BY_NAME_VERSION
                            ? ConsumerChange.Kind.REMOVE_AND_REMEMBER
                            : ConsumerChange.Kind.REMOVE,
                    entry(remove.consumer(), remove.serial(), "", HistoryPosition.START),
                    found -> reply(request, found.highest(), found.consumers()));
        } else {
            askLeader(
                    1,
                    "",
                    null,
                    answer.after(all -> reply(
                            request,
                            all.highest(),
                            all.consumers().stream().filter(this::mayUse).toList())));
        }
    }

    private @Nullable Problem problemWith(ToGateway.FeedRequest request) {
        if (request instanceof ToGateway.ReadFeed read) {
            return either(problemWithPattern(read.pattern()), problemWithPosition(read.after()));
        } else if (request instanceof ToGateway.AskPresent ask) {
            return problemWithPattern(ask.pattern());
        } else if (request instanceof ToGateway.OpenFeed open) {
            return either(problemWithName(open.consumer()), problemWithPattern(open.pattern()));
        } else if (request instanceof ToGateway.ResumeFeed resume) {
            return either(problemWithName(resume.consumer()), problemWithPattern(resume.pattern()));
        } else if (request instanceof ToGateway.CreateFeed create) {
            return create.serial() / ConsumerEntry.LEAST_DRAWN_SERIAL == 1
                    ? either(problemWithName(create.consumer()), problemWithPattern(create.pattern()))
                    : new Problem(Problem.Code.INVALID, "a new consumer's serial number has exactly 53 bits");
        } else if (request instanceof ToGateway.KeepPosition keep) {
            return either(problemWithName(keep.consumer()), problemWithPosition(keep.position()));
        } else if (request instanceof ToGateway.RestoreConsumer restore) {
            return identity.isAdmin()
                    ? either(
                            problemWithName(restore.consumer().name()),
                            problemWithPattern(restore.consumer().pattern()))
                    : new Problem(Problem.Code.FORBIDDEN, "a restore takes the admin right on every share");
        }
        return request instanceof ToGateway.RemoveConsumer remove ? problemWithName(remove.consumer()) : null;
    }

    private static @Nullable Problem either(@Nullable Problem first, @Nullable Problem second) {
        return first != null ? first : second;
    }

    private static @Nullable Problem problemWithName(String name) {
        return NAME.matcher(name).matches()
                ? null
                : new Problem(
                        Problem.Code.INVALID,
                        "a consumer's name has 1 to 100 letters, digits, dots, hyphens, underscores or slashes");
    }

    /**
     * To leave out the shares that the identity may not read would make a silent gap. So one grant must cover all that the pattern could
     * ever match, which it does if it matches the pattern itself, stars and all.
     */
    private @Nullable Problem problemWithPattern(String pattern) {
        if (pattern.isEmpty()
                || pattern.length() > Shares.MAX_NAME_BYTES
                || pattern.chars().anyMatch(Character::isISOControl)) {
            return new Problem(
                    Problem.Code.INVALID,
                    "a pattern has 1 to %d printable characters, such as 'yard/*'".formatted(Shares.MAX_NAME_BYTES));
        }
        return identity.may(Right.READ, pattern)
                ? null
                : new Problem(Problem.Code.FORBIDDEN, "the token grants no read right on all of " + pattern);
    }

    private void give(ToProcess page) {
        new DeletedShares(exchange, identity)
                .giveIfAllowed(asker.takesNotesForData() ? PageFilter.withoutNewerNotes(page) : page, answer);
    }

    private @Nullable Problem problemWithPosition(HistoryPosition position) {
        return exchange.routes.isImpossible(position.time())
                ? new Problem(Problem.Code.INVALID, Pages.IN_THE_FUTURE)
                : null;
    }

    /** What the leaders have said of a consumer, and of the present. */
    private record Sought(List<ConsumerEntry> found, long earliest, long latest) {}

    private void seek(String consumer, Layout layout, Consumer<Sought> next) {
        Exchange.<ToHistory.Consumers>askEach(
                layout.dataGroups(),
                (group, result) -> askLeader(group, consumer, null, result),
                answer.after(all -> next.accept(new Sought(
                        all.get(0).consumers(),
                        all.stream().mapToLong(ToHistory.Consumers::last).min().orElseThrow(),
                        all.stream()
                                .mapToLong(ToHistory.Consumers::highest)
                                .max()
                                .orElseThrow()))));
    }

    private void resume(ToGateway.ResumeFeed resume, Layout layout) {
        seek(
                resume.consumer(),
                layout,
                sought -> giveFeed(resume, resume.pattern(), sought.latest(), layout, sought.found()));
    }

    private void create(ToGateway.CreateFeed create, Layout layout) {
        if (exchange.catalog.clusterVersion() < ToGateway.ResumeFeed.FIRST_VERSION) {
            fail(Problem.Code.UNAVAILABLE, "this gateway has not heard that the upgrade has ended");
            return;
        }
        ConsumerEntry wanted = entry(create.consumer(), create.serial(), create.pattern(), HistoryPosition.START);
        seek(create.consumer(), layout, sought -> {
            Consumer<List<ConsumerEntry>> giveOwn = found -> giveFeed(
                    create,
                    create.pattern(),
                    sought.latest(),
                    layout,
                    found.stream()
                            .filter(kept -> kept.serial() == create.serial() || !mayUse(kept))
                            .toList());
            if (sought.found().isEmpty()) {
                add(ConsumerChange.Kind.CREATE_NUMBERED, wanted, create.fromNow(), sought, layout, giveOwn);
            } else {
                giveOwn.accept(sought.found());
            }
        });
    }

    private void open(ToGateway.OpenFeed open, Layout layout) {
        seek(open.consumer(), layout, sought -> {
            Consumer<List<ConsumerEntry>> give =
                    found -> giveFeed(open, open.pattern(), sought.latest(), layout, found);
            if (!sought.found().isEmpty()) {
                give.accept(sought.found());
            } else if (exchange.catalog.outcomesFrom() > 0 && !asker.createsOnPurpose()) {
                fail(
                        Problem.Code.INVALID,
                        ("there is no consumer '%1$s'. This cluster was restored or has lost commits, so it may have lost that too."
                                        + " Create it with: hawser consumers --create %1$s '%2$s'")
                                .formatted(open.consumer(), open.pattern()));
            } else {
                ConsumerEntry wanted = entry(open.consumer(), 0, open.pattern(), HistoryPosition.START);
                add(ConsumerChange.Kind.CREATE, wanted, open.fromNow(), sought, layout, give);
            }
        });
    }

    /** Passes on whichever consumer then has the name. */
    private void add(
            ConsumerChange.Kind kind,
            ConsumerEntry wanted,
            boolean fromNow,
            Sought sought,
            Layout layout,
            Consumer<List<ConsumerEntry>> next) {
        Answer<Long> addAfter =
                answer.after(time -> change(kind, wanted.at(HistoryPosition.tentativelyAfter(time)), added -> {
                    if (added.consumers().isEmpty()) {
                        fail(
                                Problem.Code.INVALID,
                                "a cluster has at most %d consumers, and an identity %d. See 'hawser consumers', and remove some"
                                        .formatted(ConsumerEntry.MAX_COUNT, ConsumerEntry.MAX_COUNT_PER_OWNER));
                    } else {
                        next.accept(added.consumers());
                    }
                }));
        if (fromNow) {
            addAfter.accept(sought.earliest());
        } else {
            new Starts(exchange, layout).ofOldestConsumer(addAfter);
        }
    }

    private void giveFeed(
            ToGateway.FeedRequest request, String pattern, long present, Layout layout, List<ConsumerEntry> found) {
        if (found.isEmpty() || !mayUse(found.get(0))) {
            reply(request, present, found);
        } else if (!found.get(0).pattern().equals(pattern)) {
            fail(
                    Problem.Code.INVALID,
                    "the consumer '%s' reads '%s', and its position holds only for that. Use another name, or remove it first"
                            .formatted(found.get(0).name(), found.get(0).pattern()));
        } else if (found.get(0).position().isTentative()) {
            settleStart(found.get(0), layout, settled -> {
                if (settled.isEmpty() || settled.get(0).serial() != found.get(0).serial()) {
                    fail(
                            Problem.Code.INVALID,
                            "the consumer '%s' has been removed"
                                    .formatted(found.get(0).name()));
                } else {
                    reply(request, present, settled);
                }
            });
        } else {
            reply(request, present, found);
        }
    }

    /** Moves a new consumer past what full stores have dropped before they heard of it. Until that is done, no process may be given it. */
    private void settleStart(ConsumerEntry consumer, Layout layout, Consumer<List<ConsumerEntry>> next) {
        long time = consumer.position().time();
        new Starts(exchange, layout)
                .ofKeptHistory(Answer.of(
                        start -> {
                            if (start <= time) {
                                settleAt(time, consumer, next);
                            } else {
                                moveTowards(start, consumer, layout, next);
                            }
                        },
                        // It then stays where it is, and is told of any gap.
                        unheard -> settleAt(time, consumer, next)));
    }

    /** It stops short of the time if a later commit could still get that. */
    private void moveTowards(long time, ConsumerEntry consumer, Layout layout, Consumer<List<ConsumerEntry>> next) {
        Exchange.<ToHistory.Consumers>askEach(
                layout.dataGroups(),
                (group, result) -> askLeader(group, NO_CONSUMER, null, result),
                answer.after(all -> settleAt(
                        all.stream().mapToLong(ToHistory.Consumers::last).reduce(time, Math::min), consumer, next)));
    }

    private void settleAt(long time, ConsumerEntry consumer, Consumer<List<ConsumerEntry>> next) {
        HistoryPosition start =
                HistoryPosition.after(Math.max(time, consumer.position().time()));
        change(
                ConsumerChange.Kind.SETTLE_START,
                entry(consumer.name(), consumer.serial(), "", start),
                moved -> next.accept(moved.consumers()));
    }

    private void restore(ToGateway.RestoreConsumer restore, Directory directory) {
        if (directory.provenance().isRestoring(restore.backup())) {
            ConsumerEntry old = restore.consumer();
            // An identity's number depends on the cluster's secret, which no backup has.
            long owner = old.owner() == Identity.UNRESTRICTED.owner()
                    ? old.owner()
                    : directory.secret().ownerOf(old.identity());
            change(
                    ConsumerChange.Kind.CREATE,
                    new ConsumerEntry(
                            old.name(),
                            old.serial(),
                            old.pattern(),
                            owner,
                            old.identity(),
                            HistoryPosition.BEFORE_RESTORE),
                    found -> reply(restore, found.highest(), found.consumers()));
        } else {
            fail(Problem.Code.INVALID, "the cluster has been restored by another run, and is open");
        }
    }

    /** A consumer that accepts the gap must not take the restore's own writes for new commits. */
    private void tellOfRestore(ToGateway.ReadFeed read, Directory directory) {
        long restored = directory.provenance().pastStart();
        new Starts(exchange, directory.layout())
                .ofOldestConsumer(answer.after(oldest ->
                        answer.accept(new ToProcess.NotRetained(read.request(), Math.max(oldest, restored)))));
    }

    private void reply(ToGateway.FeedRequest request, long time, List<ConsumerEntry> found) {
        if (found.stream().allMatch(this::mayUse)) {
            Lineage lineage = exchange.catalog.lineage();
            List<Long> lags = found.stream()
                    .map(consumer -> lineage.microsBetween(consumer.position().time(), time))
                    .toList();
            answer.accept(new ToProcess.Consumers(request.request(), lineage.history(), time, found, lags));
        } else {
            fail(
                    Problem.Code.FORBIDDEN,
                    "the consumer '%s' belongs to another identity. Use another name"
                            .formatted(found.get(0).name()));
        }
    }

    private void findTime(ToGateway.FindTime find, Directory directory) {
        var finder = new TimeFinder(exchange, directory.layout(), directory.provenance(), find, answer);
        if (find.timeOfDayMicros() == 0) {
            finder.findStart();
            return;
        }
        List<Integer> groups = directory.layout().dataGroups();
        Exchange.<ToHistory.Consumers>askEach(
                groups,
                (group, result) -> askLeader(group, NO_CONSUMER, null, result),
                answer.after(all -> finder.findMoment(group ->
                        groups.contains(group) ? all.get(groups.indexOf(group)).last() : Long.MAX_VALUE)));
    }

    private void listShares(ToGateway.AskPresent ask) {
        // It is read first, so the list is at least as new. It is never 0, which stands for no known version.
        long version = exchange.catalog.risingVersion() + 1;
        if (version == ask.knownVersion() || ask.knownVersion() == ToGateway.AskPresent.TIMES_ONLY) {
            tellPresent(ask, version, List.of());
        } else {
            exchange.catalog.list(
                    ask.pattern().split("\\*", -1)[0],
                    exchange.routes.loop(),
                    answer.after(shares -> tellPresent(ask, version, shares)));
        }
    }

    private void tellPresent(ToGateway.AskPresent ask, long version, List<ShareEntry> shares) {
        List<ShareEntry> matching = shares.stream()
                .filter(share -> NamePatterns.matches(ask.pattern(), share.name()))
                .toList();
        // This too is read before the times, so a share that is no longer among them has been mended by then.
        IdRanges unchecked = exchange.catalog.closedShares();
        Exchange.<ToHistory.Consumers>askEach(
                exchange.catalog.dataGroups(),
                (group, result) -> askLeader(group, NO_CONSUMER, null, result),
                answer.after(all -> answer.accept(new ToProcess.Present(
                        ask.request(),
                        exchange.catalog.lineage().history(),
                        all.stream().mapToLong(ToHistory.Consumers::last).min().orElseThrow(),
                        all.stream()
                                .mapToLong(ToHistory.Consumers::highest)
                                .max()
                                .orElseThrow(),
                        version,
                        matching.stream()
                                .map(share -> new ListedShare(share.id(), share.name(), share.generation()))
                                .toList(),
                        all.stream()
                                .mapToLong(ToHistory.Consumers::timeOfDayMicros)
                                .min()
                                .orElseThrow(),
                        matching.stream()
                                .filter(ShareEntry::isClosed)
                                .map(ShareEntry::id)
                                .toList(),
                        matching.stream()
                                .map(ShareEntry::id)
                                .filter(unchecked::contains)
                                .toList()))));
    }

    private boolean mayUse(ConsumerEntry consumer) {
        return identity.isAdmin() || consumer.owner() == identity.owner();
    }

    private ConsumerEntry entry(String name, long serial, String pattern, HistoryPosition position) {
        return new ConsumerEntry(name, serial, pattern, identity.owner(), identity.name(), position);
    }

    private void change(ConsumerChange.Kind kind, ConsumerEntry entry, Consumer<ToHistory.Consumers> next) {
        askLeader(1, entry.name(), new ConsumerChange(kind, entry, identity.isAdmin()), answer.after(next));
    }

    private void askLeader(
            int group, String name, @Nullable ConsumerChange change, Answer<ToHistory.Consumers> result) {
        exchange.askLeader(
                group,
                request -> new ToGroup.AskConsumers(exchange.routes.lane(), request, name, change),
                result.after(reply -> result.accept((ToHistory.Consumers) reply)));
    }

    private void fail(Problem.Code code, String text) {
        answer.fail(new Problem(code, text));
    }
}
