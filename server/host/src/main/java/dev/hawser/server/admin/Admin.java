package dev.hawser.server.admin;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Carries out operators' commands. docs/operations.md lists them. */
public final class Admin {
    private static final int MAX_ARGUMENT_CHARS = 4_096;

    private final Control control;
    private final Courier courier;
    private final Loop slowLoop;
    private final Survey survey;

    /** Makes an admin that works on the control loop, and leaves JSON to the slow one. */
    public Admin(Control control, Courier courier, Loop slowLoop, Survey survey) {
        this.control = control;
        this.courier = courier;
        this.slowLoop = slowLoop;
        this.survey = survey;
    }

    /** Runs a command. Any thread may call it, and the answer comes on any loop. */
    public void run(String command, String arguments, Answer<String> answer) {
        Answer<Object> inJson = answer.after(result -> slowLoop.execute(() -> answer.accept(Json.write(result))));
        slowLoop.execute(() -> refusing(answer, () -> {
            Refusal.unless(arguments.length() <= MAX_ARGUMENT_CHARS, "the arguments are too long");
            Order order = Json.read(arguments.isBlank() ? "{}" : arguments, Order.class);
            control.loop().execute(() -> refusing(answer, () -> dispatch(command, order, inJson)));
        }));
    }

    private void dispatch(String command, Order order, Answer<Object> answer) {
        Directory directory = control.copy().latest();
        if (directory == null) {
            throw new Refusal(Problem.Code.TRY_ELSEWHERE, "this server has not found its cluster yet");
        }
        int server = order.server();
        switch (command) {
            case "status" ->
                survey.gather(
                        directory.layout(),
                        answer.after(replies -> answer.accept(
                                new StatusDigest(directory, replies, control.slowLeaders()::isSlow).status())));
            case "shares" ->
                control.client()
                        .refresh(answer.after(latest -> answer.accept(ShareListing.of(
                                latest.shares(), Objects.toString(order.prefix(), ""), control.paths()))));
            case "drain" ->
                submit(new Command.SetStanding(server, Standing.DRAINING), "server " + server + " is draining", answer);
            case "undrain" ->
                submit(new Command.SetStanding(server, Standing.ACTIVE), "server " + server + " is active", answer);
            case "remove" ->
                submit(new Command.SetStanding(server, Standing.LEAVING), "server " + server + " is leaving", answer);
            case "move" ->
                control.client().refresh(answer.after(fresh -> refusing(answer, () -> move(fresh, order, answer))));
            case "start-balancing" -> submit(new Command.SetBalancing(true), "balancing by load is on", answer);
            case "stop-balancing" -> submit(new Command.SetBalancing(false), "balancing by load is off", answer);
            case "grow" -> grow(directory.layout(), order.groups(), answer);
            case "force-rejoin" ->
                survey.gather(
                        directory.layout(),
                        answer.<Map<Integer, Survey.Reply>>after(replies -> refusing(
                                        answer, () -> forceRejoin(directory.layout(), order.group(), replies, answer)))
                                .on(control.loop()));
            case "begin-restore" -> submit(new Command.BeginRestore(order.backup(), order.time()), "restoring", answer);
            case "finish-restore" -> submit(new Command.FinishRestore(order.backup()), "restored", answer);
            default -> throw new Refusal(Problem.Code.INVALID, "this server's release knows no such command");
        }
    }

    private void move(Directory fresh, Order order, Answer<Object> answer) {
        Refusal.unless(order.share() != null && order.group() != null, "name a share, and the group to move it to");
        String name = Objects.requireNonNull(order.share());
        int to = Objects.requireNonNull(order.group());
        ShareEntry share = fresh.shares().get(name);
        if (share == null) {
            throw new Refusal(Problem.Code.NO_SUCH_SHARE, "there is no share '" + name + "'");
        }
        control.client()
                .submit(
                        new Command.MoveShare(share.id(), share.group(), to, false),
                        answer.after(next -> answer.accept(new Order.Done(describe(
                                Objects.requireNonNullElse(next.shares().get(share.id()), share))))));
    }

    private static String describe(ShareEntry share) {
        if (share.callingOff()) {
            return "'%s' stays in group %d, unless it has left already".formatted(share.name(), share.group());
        }
        return share.isMoving()
                ? "'%s' is moving from group %d to group %d".formatted(share.name(), share.group(), share.movingTo())
                : "'%s' is in group %d".formatted(share.name(), share.group());
    }

    /** A new group starts only once all its founders are up, and until it has, no id can be resolved. */
    private void grow(Layout layout, int groups, Answer<Object> answer) {
        List<Integer> down = layout.activeStores().stream()
                .filter(store -> !control.paths().isUp(store))
                .toList();
        Refusal.unless(down.isEmpty(), "servers %s are down; start, drain or remove them before adding groups", down);
        Refusal.unless(groups >= 1, "say how many groups there should be");
        submit(new Command.GrowTo(groups), "the cluster has " + groups + " groups", answer);
    }

    private void forceRejoin(
            Layout layout, @Nullable Integer number, Map<Integer, Survey.Reply> replies, Answer<Object> answer) {
        List<GroupEntry> named = number == null ? layout.groups() : List.of(layout.group(number));
        List<SurveyedGroup> leaderless = named.stream()
                .map(group -> new SurveyedGroup(group, replies))
                .filter(group -> group.leader() == 0)
                .toList();
        Refusal.unless(
                !leaderless.isEmpty(),
                "there is nothing to force: %s has a leader",
                number == null ? "every group" : "group " + number);
        for (SurveyedGroup group : leaderless) {
            Refusal.unless(
                    group.isMajorityRunning(),
                    "group %d needs a majority of servers %s to be running, if only with empty disks, and has %s",
                    group.entry.number(),
                    group.entry.holders(),
                    group.running());
        }
        for (SurveyedGroup group : leaderless) {
            for (int server : group.running()) {
                var order = new ToServer.ForceRejoin(
                        group.entry.number(), control.paths().runOf(server));
                courier.send(Mailbox.ofServer(server), order);
            }
        }
        List<Integer> forced =
                leaderless.stream().map(group -> group.entry.number()).toList();
        answer.accept(new Order.Done("the running replicas of groups " + forced + " have been told to vote"));
    }

    private void submit(Command command, String result, Answer<Object> answer) {
        control.client().submit(command, answer.after(directory -> answer.accept(new Order.Done(result))));
    }

    private static void refusing(Answer<?> answer, Runnable step) {
        try {
            step.run();
        } catch (Refusal refusal) {
            answer.fail(refusal.problem());
        }
    }
}
