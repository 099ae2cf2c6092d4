package dev.hawser.server.admin;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Colocations;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Command.MergeStep;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.HeldRevocation;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Keepers;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.placement.Control;
import dev.hawser.server.placement.Rooms;
import dev.hawser.server.safety.Findings;
import dev.hawser.server.store.GroupReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** Carries out operators' commands. docs/operations.md lists them. */
public final class Admin {
    private static final int MAX_ARGUMENT_CHARS = 4_096;

    /** No group splits for so long after an order to merge, which would else be undone by the next busy hour. */
    private static final long MERGED_MICROS = TimeUnit.DAYS.toMicros(1);

    /** A server learns of an order with its next heartbeat, or else is in no state to serve. */
    private static final int HEARING_TICKS = 10;

    private final Control control;
    private final Loop slowLoop;
    private final Survey survey;
    private final Revoker revoker;

    private record Call(Confirmation confirmation, Answer<Object> answer) {}

    /** Makes an admin that works on the control loop, and leaves JSON to the slow one. */
    public Admin(Control control, Loop slowLoop, Survey survey, Predicate<HeldRevocation> hold) {
        revoker = new Revoker(control, survey, hold);
        this.control = control;
        this.slowLoop = slowLoop;
        this.survey = survey;
    }

    /** Runs a command. Any thread may call it, and the answer comes on any loop. */
    public void run(String command, String arguments, Confirmation confirmation, Answer<String> answer) {
        Answer<Object> inJson = answer.after(result -> slowLoop.execute(() -> answer.accept(Json.write(result))));
        slowLoop.execute(() -> refusing(answer, () -> {
            Refusal.unless(arguments.length() <= MAX_ARGUMENT_CHARS, "the arguments are too long");
            Runnable task =
                    parse(command, arguments.isBlank() ? "{}" : arguments, false, new Call(confirmation, inJson));
            control.loop().execute(() -> refusing(answer, task));
        }));
    }

    private Runnable parse(String command, String arguments, boolean isRestoreStep, Call call) {
        if (command.equals("restore-step")) {
            RestoreStep step = Json.read(arguments, RestoreStep.class);
            Runnable order = parse(step.command(), step.arguments(), true, call);
            return () -> duringRestore(step, order, call);
        }
        if (command.equals("revoke")) {
            RevokeOrder order = Json.read(arguments, RevokeOrder.class);
            Refusal.unless(order.kind() != null && order.value() != null, "say what to revoke");
            return isRestoreStep
                    ? () -> revoker.record(order.revocation(), call.confirmation, call.answer)
                    : () -> revoker.revoke(order, call.confirmation, call.answer);
        }
        if (command.equals("create-index")) {
            IndexDefinition index = Json.read(arguments, IndexDefinition.class);
            return () -> submitEverywhere(
                    new Command.CreateIndex(index, control.client().clusterTime()),
                    "the index is being built",
                    Admin::hasLoggedIndexes,
                    call);
        }
        if (command.equals("drop-index")) {
            String name = Json.read(arguments, IndexDefinition.class).name();
            return () -> submitEverywhere(
                    new Command.DropIndex(name, control.client().clusterTime()),
                    "the index has been dropped",
                    Admin::hasLoggedIndexes,
                    call);
        }
        if (command.equals("colocate")) {
            Colocation wanted = Json.read(arguments, Colocation.class);
            Refusal.unless(wanted.group() >= 0, "groups are numbered from 1");
            return () -> colocate(new Command.Colocate(wanted), wanted.name(), call);
        }
        if (command.equals("keepers")) {
            int count = Json.read(arguments, Order.KeeperCount.class).count();
            Refusal.unless(count > 0, "say how many time keepers there should be");
            return () -> wantKeepers(count, call);
        }
        if (command.equals("drop-colocation")) {
            String name = Json.read(arguments, Colocation.class).name();
            return () -> colocate(new Command.DropColocation(name), name, call);
        }
        if (command.equals("set-quota")) {
            Quota quota = Json.read(arguments, Quota.class);
            return () -> changeQuotas(new Command.SetQuota(quota), quota.title() + " is set", call);
        }
        if (command.equals("drop-quota")) {
            Quota named = Json.read(arguments, Quota.class);
            return () -> changeQuotas(new Command.DropQuota(named), named.title() + " is dropped", call);
        }
        Order order = Json.read(arguments, Order.class);
        return () -> dispatch(command, order, call);
    }

    /**
     * The order's ticket was drawn before this reads the directory. So if another order ends the restore or drops an index after the reading,
     * the ticket lapses, and the order comes here again.
     */
    private void duringRestore(RestoreStep step, Runnable order, Call call) {
        control.client().refresh(call.answer.after(latest -> {
            String obstacle = step.obstacleIn(latest);
            if (obstacle == null) {
                refusing(call.answer, order);
            } else {
                submit(new Command.Refuse(new Problem(Problem.Code.INVALID, obstacle)), "done", call);
            }
        }));
    }

    private static boolean hasLoggedIndexes(Directory directory, GroupReport group) {
        return group.indexesOrderedAt() >= directory.indexes().orderedAt();
    }

    private void submitEverywhere(
            Command command, String result, BiPredicate<Directory, GroupReport> obeys, Call call) {
        control.client()
                .order(
                        Orders.OPERATOR,
                        command,
                        call.confirmation,
                        call.answer.after(directory -> new Reach(
                                        control, survey, directory.version(), group -> obeys.test(directory, group))
                                .await(call.answer.after(
                                        replies -> call.answer.accept(new Order.Done(result, directory.version()))))));
    }

    private void dispatch(String command, Order order, Call call) {
        Answer<Object> answer = call.answer;
        Directory directory = control.copy().latest();
        if (directory == null) {
            throw new Refusal(Problem.Code.TRY_ELSEWHERE, "this server has not found its cluster yet");
        }
        int server = order.server();
        switch (command) {
            case "status" ->
                survey.gather(
                        directory.layout(),
                        answer.after(replies -> answer.accept(new StatusDigest(
                                        directory,
                                        replies,
                                        control.slowLeaders().resting(),
                                        group -> control.paths()
                                                .leaders()
                                                .group(group)
                                                .lacksKeepers(),
                                        control.paths().cuts(),
                                        new Rooms(directory.layout(), control.paths()))
                                .status())));
            case "top" ->
                survey.gather(directory.layout(), answer.after(replies -> answer.accept(Top.of(directory, replies))));
            case "shares" ->
                control.client()
                        .refresh(answer.after(latest -> answer.accept(ShareListing.of(
                                latest.shares(),
                                Objects.toString(order.prefix(), ""),
                                order.share(),
                                control.paths()))));
            case "revocations" -> control.client().refresh(answer.after(latest -> answer.accept(latest.revocations())));
            case "quotas" -> control.client().refresh(answer.after(latest -> answer.accept(latest.quotas())));
            case "hold-shares" ->
                control.client()
                        .submit(
                                new Command.HoldShares(),
                                answer.after(
                                        latest -> answer.accept(new Order.Done("asked to hold", latest.version()))));
            case "drain" ->
                submit(new Command.SetStanding(server, Standing.DRAINING), "server " + server + " is draining", call);
            case "undrain" ->
                submit(new Command.SetStanding(server, Standing.ACTIVE), "server " + server + " is active", call);
            case "remove" ->
                submit(new Command.SetStanding(server, Standing.LEAVING), "server " + server + " is leaving", call);
            case "indexes" ->
                control.client()
                        .refresh(answer.after(
                                latest -> answer.accept(new IndexDefinition.Listing(latest.indexes().all().stream()
                                        .map(IndexDefinition::of)
                                        .toList()))));
            case "colocations" ->
                control.client()
                        .refresh(answer.after(latest -> slowLoop.execute(
                                () -> answer.accept(latest.colocations().listedIn(latest)))));
            case "chronicle" -> control.client().readChronicle(Math.max(0, order.time()), answer.after(answer::accept));
            case "move" -> move(order, call);
            case "start-read-only" -> setReadOnly(true, "the cluster refuses writes", call);
            case "stop-read-only" -> setReadOnly(false, "the cluster takes writes", call);
            case "confirm-read-only" ->
                control.client()
                        .refresh(answer.after(latest -> refusing(answer, () -> {
                            Refusal.unless(
                                    latest.readOnly().equals(new ReadOnly(true, order.time())),
                                    "another order has changed whether the cluster is read-only, so writes may have gone on");
                            answer.accept(new Order.Done("read-only", latest.version()));
                        })));
            case "grow" -> grow(directory, order.groups(), call);
            case "merge" -> control.client().refresh(answer.after(fresh -> merge(fresh.layout(), call)));
            case "call-off-merge" -> submit(new MergeStep.CallOff(), "no merge is under way", call);
            case "reopen" -> submit(new Command.OpenClosedShares(), "the recovery keeps no share closed", call);
            case "begin-restore" -> submit(new Command.BeginRestore(order.backup(), order.time()), "restoring", call);
            case "confirm-restore" ->
                duringRestore(
                        new RestoreStep(order.backup(), 0, command, "{}"),
                        () -> answer.accept(
                                new Order.Done("restoring", control.copy().version())),
                        call);
            case "finish-restore" ->
                submit(
                        new Command.FinishRestore(
                                order.backup(), control.client().clusterTime()),
                        "restored",
                        call);
            default -> throw new Refusal(Problem.Code.INVALID, "this server's release knows no such command");
        }
    }

    private void colocate(Command command, String name, Call call) {
        var tooEarly = new Command.Refuse(new Problem(
                Problem.Code.INVALID, "colocations need release 0.6.0 on every server; finish the upgrade first"));
        control.client()
                .refresh(call.answer.after(fresh -> submit(
                        fresh.releases().version() >= Colocations.FIRST_VERSION ? command : tooEarly,
                        next -> {
                            Colocation colocation = next.colocations().named(name);
                            return colocation == null
                                    ? "the colocation '%s' is dropped, and its shares stay where they are"
                                            .formatted(name)
                                    : "the shares of '%s' belong in group %d".formatted(name, colocation.group());
                        },
                        call)));
    }

    /** It answers once the servers that are up have heard, as it is they who keep to quotas. */
    private void changeQuotas(Command command, String result, Call call) {
        var tooEarly = new Command.Refuse(new Problem(
                Problem.Code.INVALID, "quotas need release 0.6.0 on every server; finish the upgrade first"));
        control.client().refresh(call.answer.after(fresh -> {
            if (fresh.releases().version() < Quotas.FIRST_VERSION) {
                submit(tooEarly, result, call);
                return;
            }
            control.client()
                    .order(
                            Orders.OPERATOR,
                            command,
                            call.confirmation,
                            call.answer.after(next -> answerOnceHeard(next, result, HEARING_TICKS, call)));
        }));
    }

    private void answerOnceHeard(Directory directory, String result, int ticksLeft, Call call) {
        Answer<Map<Integer, Survey.Reply>> judge = call.answer.after(replies -> {
            if (ticksLeft == 0
                    || replies.values().stream()
                            .allMatch(reply -> reply.report().directoryVersion() >= directory.version())) {
                call.answer.accept(new Order.Done(result, directory.version()));
            } else {
                control.loop()
                        .schedule(
                                control.paths().silence().tickMicros(),
                                () -> answerOnceHeard(directory, result, ticksLeft - 1, call));
            }
        });
        survey.gather(directory.layout(), judge.on(control.loop()));
    }

    private void wantKeepers(int count, Call call) {
        var tooEarly = new Command.Refuse(
                new Problem(Problem.Code.INVALID, "every store keeps the time until the upgrade to 0.6.0 is finished"));
        control.client()
                .refresh(call.answer.after(fresh -> submit(
                        fresh.releases().version() >= Keepers.FIRST_VERSION ? new Command.WantKeepers(count) : tooEarly,
                        "with several groups, up to %d stores keep the time".formatted(count),
                        call)));
    }

    private void setReadOnly(boolean on, String result, Call call) {
        submit(new Command.SetReadOnly(new ReadOnly(on, control.client().clusterTime())), result, call);
    }

    private void move(Order order, Call call) {
        Refusal.unless(order.share() != null && order.group() != null, "name a share, and the group to move it to");
        String name = Objects.requireNonNull(order.share());
        int to = Objects.requireNonNull(order.group());
        control.client().refresh(call.answer.after(fresh -> {
            ShareEntry share = fresh.shares().get(name);
            if (share == null) {
                var refusal = new Problem(Problem.Code.NO_SUCH_SHARE, "there is no share '" + name + "'");
                submit(new Command.Refuse(refusal), "'" + name + "' has been deleted since", call);
            } else {
                submit(
                        new Command.MoveShare(share.id(), share.group(), to),
                        next -> describe(
                                Objects.requireNonNullElse(next.shares().get(share.id()), share)),
                        call);
            }
        }));
    }

    private static String describe(ShareEntry share) {
        if (share.callingOff()) {
            return "'%s' stays in group %d, unless it has left already".formatted(share.name(), share.group());
        }
        return share.isMoving()
                ? "'%s' is moving from group %d to group %d".formatted(share.name(), share.group(), share.movingTo())
                : "'%s' is in group %d".formatted(share.name(), share.group());
    }

    /** A new group needs most of its founders to start, and until it has, no id can be resolved. */
    private void grow(Directory directory, int groups, Call call) {
        Layout layout = directory.layout();
        Refusal.unless(groups >= 1, "say how many groups there should be");
        List<Integer> down = layout.activeStores().stream()
                .filter(store -> !control.paths().liveness().takesReplicas(store))
                .toList();
        List<Integer> tooSmall = new Rooms(layout, control.paths()).tooSmallFor(Math.min(groups, Founding.MAX_GROUPS));
        Command command = new Command.GrowTo(groups);
        if (!down.isEmpty()) {
            var refusal = new Problem(
                    Problem.Code.INVALID,
                    "servers %s are down, are stopping or have a bad disk; mend, drain or remove them before adding groups"
                            .formatted(down));
            command = new Command.Refuse(refusal);
        } else if (!tooSmall.isEmpty()) {
            command = new Command.Refuse(new Problem(
                    Problem.Code.INVALID,
                    "servers %s have no room for that many replicas; raise their 'memory', or add stores"
                            .formatted(tooSmall)));
        } else if (control.paths().leaders().group(Findings.ARBITER).seemsLost()) {
            command = new Command.Refuse(new Problem(
                    Problem.Code.INVALID, "groups can be added only while group 1 has a leader; see 'hawser status'"));
        }
        submit(command, "the cluster has " + groups + " groups", call);
    }

    /** A server that is down cannot say whether it has room, and could come back to a group that no longer fits. */
    private void merge(Layout layout, Call call) {
        List<Integer> down = layout.group(Merges.SURVIVOR).wanted().stream()
                .filter(store -> !control.paths().liveness().isUp(store))
                .toList();
        String obstacle = down.isEmpty()
                ? new Rooms(layout, control.paths()).obstacleToMerge()
                : "servers %s would hold all data, but are down; start or remove them before merging".formatted(down);
        boolean isNews = layout.groupCount() > 1 && !layout.merges().isUnderWay();
        submit(
                isNews && obstacle != null
                        ? new Command.Refuse(new Problem(Problem.Code.INVALID, obstacle))
                        : new MergeStep.Begin(control.client().clusterTime() + MERGED_MICROS),
                next -> next.layout().merges().isUnderWay()
                        ? "the groups are being merged into group 1"
                        : "the cluster has one data group",
                call);
    }

    private void submit(Command command, String result, Call call) {
        submit(command, directory -> result, call);
    }

    /** An order that has a ticket is refused only by way of the directory, as another gateway may hold a copy of it. */
    private void submit(Command command, Function<Directory, String> result, Call call) {
        if (command instanceof Command.Refuse refuse && call.confirmation.ticket() == null) {
            call.answer.fail(refuse.problem());
            return;
        }
        control.client()
                .order(
                        Orders.OPERATOR,
                        command,
                        call.confirmation,
                        call.answer.after(directory ->
                                call.answer.accept(new Order.Done(result.apply(directory), directory.version()))));
    }

    private static void refusing(Answer<?> answer, Runnable step) {
        try {
            step.run();
        } catch (Refusal refusal) {
            answer.fail(refusal.problem());
        }
    }
}
