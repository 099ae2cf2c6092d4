package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Admin;
import dev.hawser.kernel.wire.ToGateway.ListShares;
import dev.hawser.kernel.wire.ToGateway.Open;
import dev.hawser.kernel.wire.ToGateway.Resolve;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.gateway.access.Confinement;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.frames.FrameStream;
import dev.hawser.server.gateway.history.FeedRequests;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lookup.Lookup;
import dev.hawser.server.gateway.lookup.LookupRoom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session's numbered requests, each of which needs the directory and gets one reply or a failure. */
final class Requests {
    /** As many shares as a hello can name, so that any session can be resumed. */
    static final int MAX_SHARES = ToGateway.MAX_NAMED_SHARES;

    /** A request whose reply can be large counts as this large, which limits how many are under way. */
    private static final int LARGE_REPLY_BYTES = 1 << 20;

    private static final Problem ID_TAKEN = new Problem(
            Code.INVALID, "its id has been used or resolved before, or is too old, and an id serves one transaction");

    private final Services services;
    private final Session caller;
    private final String address;
    private final FrameStream frames;
    private final RoomForShares roomForShares;
    private final Origins.OfSession origins;
    private final Referrals.OfSession referrals;
    private final Budget.Account account;
    private final Loop loop;
    private final ClosedShares closedShares;
    private final PageRoom pageRoom;
    private final boolean forAnOperator;
    private boolean hasHadClosedShare;
    private final FeedRequests.Asker feedAsker;
    private final int maxOpenShares;

    /** The hash of an order that the access log has already, and that needs no second line when it is confirmed. No budget has room for more. */
    private byte[] lastTicketed = {};

    Requests(
            Services services,
            Session caller,
            String address,
            FrameStream frames,
            RoomForShares room,
            Origins.OfSession origins,
            Referrals.OfSession referrals,
            boolean forAnOperator,
            FeedRequests.Asker feedAsker) {
        this.feedAsker = feedAsker;
        this.referrals = referrals;
        this.forAnOperator = forAnOperator;
        maxOpenShares = forAnOperator ? Shares.MAX_SHARES : MAX_SHARES;
        this.services = services;
        this.caller = caller;
        this.address = address;
        this.frames = frames;
        this.roomForShares = room;
        this.origins = origins;
        this.account = services.requests().newAccount(caller.identity());
        this.loop = services.routes().loop();
        closedShares = new ClosedShares(services.catalog(), loop, caller::isClosed);
        pageRoom = new PageRoom(services.pages(), loop);
    }

    void take(ToGateway message, int bytes) {
        if (message instanceof ToGateway.Confirm confirm) {
            take(confirm.order(), Ticket.decode(confirm.ticket()), bytes);
        } else if (message instanceof ToGateway.Order order) {
            take(order, null, bytes);
        } else if (message instanceof ToGateway.Reopen reopen) {
            reopen(reopen, bytes);
        } else if (message instanceof Resolve resolve) {
            resolve(resolve, bytes);
        } else if (message instanceof ToGateway.Adopt adopt) {
            adopt(adopt, bytes);
        } else if (message instanceof ListShares list) {
            list(list, bytes + LARGE_REPLY_BYTES);
        } else if (message instanceof ToGateway.ListClosed list) {
            listClosed(list, bytes + LARGE_REPLY_BYTES);
        } else if (message instanceof ToGateway.EndFilling end) {
            setFiller(end.request(), end.shares(), 0, bytes);
        } else if (message instanceof ToGateway.SetFiller set) {
            setFiller(set.request(), set.shares(), set.filler(), bytes);
        } else if (message instanceof ToGateway.Locate locate) {
            locate(locate, bytes);
        } else if (message instanceof ToGateway.Fetch fetch) {
            fetch(fetch, bytes + (fetch.selection().limit() == 1 ? Found.MAX_BYTES : Extract.FULL_BYTES));
        } else if (message instanceof ToGateway.Find find) {
            find(find, bytes + LookupRoom.RESERVED_BYTES);
        } else if (message instanceof ToGateway.Keep keep) {
            keep(keep, bytes);
        } else if (message instanceof ToGateway.ReadFeed read) {
            int room = bytes + PageRoom.LEAST_BYTES;
            if (admit(read.request(), room, null)) {
                pageRoom.read(
                        read,
                        services.routes().clock().now(),
                        answer(read.request(), room, caller::send),
                        this::askHistory);
            }
        } else if (message instanceof ToGateway.FeedRequest request) {
            int room = bytes + (request instanceof ToGateway.KeepPosition ? 0 : LARGE_REPLY_BYTES);
            if (admit(request.request(), room, null)) {
                askHistory(request, answer(request.request(), room, caller::send));
            }
        } else {
            throw new MalformedException("a session has only one hello");
        }
    }

    private void askHistory(ToGateway.FeedRequest request, Answer<ToProcess> answer) {
        new FeedRequests(
                        services.history(),
                        caller.identity(),
                        feedAsker,
                        forAnOperator ? answer : closedShares.withholdingHistory(answer))
                .take(request);
    }

    private void take(ToGateway.Order order, @Nullable Ticket ticket, int bytes) {
        boolean isLogged = ticket != null && Arrays.equals(hashOf(order), lastTicketed);
        if (order instanceof Open open) {
            open(open, confirmation(order, open.request(), bytes, ticket), bytes);
        } else if (order instanceof ToGateway.Delete delete) {
            delete(delete, confirmation(order, delete.request(), bytes, ticket), isLogged, bytes);
        } else if (order instanceof Admin admin) {
            if (caller.identity().isAdmin() && !isLogged) {
                services.accessLog().onAdminCommand(caller.identity(), address, admin.command(), admin.arguments());
            }
            int room = bytes + LARGE_REPLY_BYTES;
            admin(admin, confirmation(order, admin.request(), room, ticket), room);
        }
    }

    private static byte[] hashOf(ToGateway.Order order) {
        return Fingerprints.sha256().digest(order.encode());
    }

    /** A ticket takes the place of the request's answer. */
    private Confirmation confirmation(ToGateway.Order order, int request, int bytes, @Nullable Ticket ticket) {
        Answer<Ticket> asking = answer(request, bytes, next -> {
            lastTicketed = hashOf(order);
            caller.send(new ToProcess.Ticket(request, next.encode()));
        });
        return new Confirmation(ticket, asking.on(loop)::accept);
    }

    private void open(Open open, Confirmation confirmation, int bytes) {
        List<String> names = open.names();
        Problem problem = problemWithNames(names);
        if (problem == null && open.filler() != 0) {
            problem = closedShares.toFill(names, caller.identity());
        }
        if (admit(open.request(), bytes, problem)) {
            // An open that is held back keeps its room in the budget.
            Answer<List<ShareEntry>> joining =
                    answer(open.request(), bytes, shares -> join(open.request(), shares, List.of()));
            Answer<List<ShareEntry>> found = joining.after(shares -> {
                Problem closed = forAnOperator ? null : ClosedShares.toUse(shares, open.filler());
                if (closed == null) {
                    referrals.admit(shares, () -> joining.accept(shares));
                } else {
                    joining.fail(closed);
                }
            });
            if (open.create()) {
                findOrCreate(names, open.filler(), confirmation, found);
            } else {
                services.catalog().find(names, false, loop, found);
            }
        }
    }

    /** Other refusals quote the name, so its length comes first. */
    private @Nullable Problem problemWithNames(List<String> names) {
        if (names.isEmpty() || names.size() > MAX_SHARES) {
            return new Problem(Code.INVALID, "an open names from 1 to " + MAX_SHARES + " shares");
        }
        return names.stream().anyMatch(Provenance::isTooLong)
                ? new Problem(Code.INVALID, "a share's name has 1 to " + Shares.MAX_NAME_BYTES + " bytes in UTF-8")
                : Rights.lacking(caller.identity(), Right.READ, names);
    }

    private void reopen(ToGateway.Reopen reopen, int bytes) {
        List<Integer> ids = reopen.shares();
        ByteReader.require(reopen.views().size() == ids.size(), "a share that is reopened has no view");
        Problem tooMany = ids.size() > MAX_SHARES
                ? new Problem(Code.INVALID, "an open names at most " + MAX_SHARES + " shares")
                : null;
        if (admit(reopen.request(), bytes, tooMany)) {
            services.catalog().findByIds(ids, loop, answer(reopen.request(), bytes, shares -> {
                Map<Integer, Long> views = new TreeMap<>();
                for (int i = 0; i < ids.size(); i++) {
                    views.put(ids.get(i), reopen.views().get(i));
                }
                frames.tellOfDeleted(ids, shares);
                join(
                        reopen.request(),
                        shares,
                        shares.stream().map(share -> views.get(share.id())).toList());
            }));
        }
    }

    /** The shares that the identity may not create must exist already. They are never in a request to create, as one may be deleted meanwhile. */
    private void findOrCreate(
            List<String> names, long filler, Confirmation confirmation, Answer<List<ShareEntry>> found) {
        List<String> uncreatable = names.stream()
                .filter(name -> !caller.identity().may(Right.WRITE, name))
                .toList();
        if (uncreatable.isEmpty()) {
            create(names, filler, confirmation, found);
            return;
        }
        List<String> creatable = names.stream()
                .filter(name -> caller.identity().may(Right.WRITE, name))
                .toList();
        Consumer<Problem> onProblem = problem -> found.fail(
                problem.code() == Code.NO_SUCH_SHARE
                        ? new Problem(Code.FORBIDDEN, "creating a share takes the write right on it: " + problem.text())
                        : problem);
        Runnable findAll = () -> services.catalog().find(names, false, loop, Answer.of(found::accept, onProblem));
        Runnable create = creatable.isEmpty()
                ? findAll
                : () -> create(creatable, filler, confirmation, found.after(created -> findAll.run()));
        services.catalog().find(uncreatable, false, loop, Answer.of(existing -> create.run(), onProblem));
    }

    private void create(List<String> names, long filler, Confirmation confirmation, Answer<List<ShareEntry>> found) {
        Identity writer = caller.identity();
        Runnable create = () -> services.catalog().create(names, filler, confirmation, loop, found);
        if (writer.isAdmin()) {
            create.run();
            return;
        }
        services.catalog()
                .read(
                        false,
                        loop,
                        Answer.of(
                                directory -> {
                                    if (new Confinement()
                                            .allowsCreating(
                                                    names,
                                                    writer,
                                                    directory.shares(),
                                                    services.routes().rooms())) {
                                        create.run();
                                    } else {
                                        found.fail(Confinement.NO_ROOM);
                                    }
                                },
                                noCopy -> create.run()));
    }

    /** Takes the views of the copies that the process has of the shares, or none if it has no copies. */
    private void join(int request, List<ShareEntry> shares, List<Long> views) {
        // The token may have been renewed while the directory was asked.
        Problem problem = Rights.toOpen(caller.identity(), forAnOperator, shares, services.catalog());
        if (problem != null) {
            fail(request, problem);
        } else if (frames.shares().countWith(shares) > maxOpenShares) {
            fail(request, new Problem(Code.INVALID, "a session may have at most " + maxOpenShares + " shares open"));
        } else if (frames.shares().waitingJoins() >= maxOpenShares) {
            // Only those without shares come so far, such as the reopen of a deleted one.
            fail(request, new Problem(Code.OVERLOADED, "too many opens are under way"));
        } else if (!forAnOperator && !roomForShares.tryCover(frames.shares().countWith(shares))) {
            fail(request, new Problem(Code.OVERLOADED, RoomForShares.LACKING));
        } else {
            onJoined(shares);
            frames.join(
                    request,
                    services.hold(shares, caller.identity(), forAnOperator, /* needsObjects= */ true),
                    views,
                    services.catalog().bookmark());
        }
    }

    /** Takes shares that the session has got by its hello, an open or a reopen. */
    void onJoined(List<ShareEntry> shares) {
        closedShares.keepAlive(shares);
        hasHadClosedShare |= shares.stream().anyMatch(ShareEntry::isClosed);
    }

    boolean knowsClosedShares() {
        return forAnOperator || hasHadClosedShare;
    }

    private void resolve(Resolve resolve, int bytes) {
        // A birth from the future is left to the directory, which waits: this server may only be late to hear the time.
        Identity identity = caller.identity();
        if (!identity.owns(resolve.id()) && !identity.isAdmin()) {
            answerForAnotherOwner(resolve, bytes);
            return;
        }
        Problem problem = origins.admit(resolve.id()) ? null : Origins.TOO_MANY;
        Problem lackOfRoom = problem == null ? chargeFence() : null;
        boolean isWide = lackOfRoom != null && services.fullHeaps().allowsWideFence(caller, resolve.id());
        if (admit(resolve.request(), bytes, problem != null || isWide ? problem : lackOfRoom)) {
            services.resolver().resolve(resolve, isWide, answer(resolve.request(), bytes, outcome -> {
                caller.send(new ToProcess.Resolved(
                        resolve.request(),
                        outcome.resolution(),
                        outcome.time(),
                        outcome.attempt(),
                        outcome.returned()));
                frames.hurry(outcome.time());
            }));
        }
    }

    /**
     * The same identity had another number in each cluster that a restore has replaced, and the times of those clusters may overlap this
     * one's. So a restored cluster cannot tell such an id from another identity's.
     */
    private void answerForAnotherOwner(Resolve resolve, int bytes) {
        Problem problem;
        if (services.catalog().awaitsRestore()) {
            problem = new Problem(Code.UNAVAILABLE, "this cluster serves nothing until 'hawser restore' has finished");
        } else if (services.catalog().outcomesFrom() == 0) {
            problem = new Problem(Code.FORBIDDEN, "only a transaction's own identity, or an admin, may resolve it");
        } else {
            caller.send(new ToProcess.Resolved(resolve.request(), ToProcess.Resolution.EXPIRED, 0, 0));
            return;
        }
        admit(resolve.request(), bytes, problem);
    }

    private void adopt(ToGateway.Adopt adopt, int bytes) {
        ByteReader.require(adopt.adopter() != 0, "an adopter's number is 0");
        Problem problem = null;
        if (!caller.identity().owns(adopt.id())) {
            problem = new Problem(Code.FORBIDDEN, "the transaction's id belongs to another identity");
        } else if (!origins.admit(adopt.id())) {
            problem = Origins.TOO_MANY;
        }
        if (admit(adopt.request(), bytes, problem != null ? problem : chargeFence())) {
            services.resolver().adopt(adopt.id(), adopt.adopter(), answer(adopt.request(), bytes, adopted -> {
                caller.send(
                        adopted
                                ? new ToProcess.Adopted(adopt.request())
                                : new ToProcess.Failed(adopt.request(), ID_TAKEN));
            }));
        }
    }

    /** Returns why the groups may not keep a record of one more id for this identity, or null. */
    private @Nullable Problem chargeFence() {
        Identity identity = caller.identity();
        Problem refusal = services.fullHeaps().problemWithFence(identity);
        int price = services.fullHeaps().priceOfFence(identity);
        return refusal != null ? refusal : services.origins().chargeFence(identity, price);
    }

    private void list(ListShares list, int bytes) {
        if (admit(list.request(), bytes, null)) {
            services.catalog().list(list.prefix(), loop, answer(list.request(), bytes, shares -> {
                List<String> readable = shares.stream()
                        .filter(share -> !share.deleting())
                        .map(ShareEntry::name)
                        .filter(name -> caller.identity().may(Right.READ, name))
                        .toList();
                caller.send(new ToProcess.ShareNames(list.request(), readable));
            }));
        }
    }

    private void listClosed(ToGateway.ListClosed list, int bytes) {
        if (admit(list.request(), bytes, null)) {
            closedShares.list(
                    caller.identity(),
                    answer(
                            list.request(),
                            bytes,
                            shares -> caller.send(new ToProcess.ClosedShares(list.request(), shares))));
        }
    }

    private void setFiller(int request, List<Integer> shares, long filler, int bytes) {
        Problem tooMany = shares.size() > Shares.MAX_SHARES
                ? new Problem(Code.INVALID, "a cluster has at most " + Shares.MAX_SHARES + " shares")
                : null;
        if (admit(request, bytes, tooMany)) {
            closedShares.setFiller(
                    shares,
                    filler,
                    caller.identity(),
                    answer(request, bytes, done -> caller.send(new ToProcess.Done(request))));
        }
    }

    private void locate(ToGateway.Locate locate, int bytes) {
        if (admit(locate.request(), bytes, problemWithNames(List.of(locate.name())))) {
            services.catalog().findLatest(locate.name(), loop, answer(locate.request(), bytes, share -> {
                int leader = services.routes().leaderOf(share.group());
                caller.send(new ToProcess.Located(locate.request(), share.id(), share.group(), leader));
            }));
        }
    }

    private void fetch(ToGateway.Fetch fetch, int bytes) {
        if (admit(fetch.request(), bytes, problemWithNames(List.of(fetch.share())))) {
            Answer<ToProcess> reply = answer(fetch.request(), bytes, caller::send);
            services.fetches().fetch(fetch, caller, reply.after(fetched -> {
                // A transaction whose snapshot is too old for the answer needs a later one. Without shares, that costs
                // nothing.
                if (!frames.shares().hasAnyJoined()) {
                    frames.hurry(fetched.extract().through());
                } else if (!fetch.latest()) {
                    frames.hurry(fetched.extract().since());
                }
                reply.accept(fetched);
            }));
        }
    }

    private void find(ToGateway.Find find, int bytes) {
        Problem problem = null;
        if (find.value().length() == 0 && !caller.identity().isAdmin()) {
            problem = new Problem(Code.FORBIDDEN, "a search for duplicates takes the admin right on every share");
        } else if (find.value().length() > Fields.MAX_OBJECT_BYTES) {
            problem = new Problem(Code.INVALID, "no object can have so large a value");
        }
        if (admit(find.request(), bytes, problem)) {
            Answer<List<Hit>> reply =
                    answer(find.request(), bytes, hits -> caller.send(new ToProcess.Hits(find.request(), hits)));
            LookupRoom.Claim room = services.lookups().newClaim();
            Answer<List<Hit>> ending = Answer.of(
                    hits -> {
                        room.close();
                        reply.accept(hits);
                    },
                    why -> {
                        room.close();
                        reply.fail(why);
                    });
            new Lookup(services.fetches(), caller, room, find.index(), find.value(), ending).start();
        }
    }

    /** Whoever could not have created a share only opens it, and has no say in its deletion. */
    private void keep(ToGateway.Keep keep, int bytes) {
        if (!admit(keep.request(), bytes, problemWithNames(keep.names()))) {
            return;
        }
        Answer<Boolean> done = answer(keep.request(), bytes, kept -> caller.send(new ToProcess.Done(keep.request())));
        List<String> creatable = keep.names().stream()
                .filter(name -> caller.identity().may(Right.WRITE, name))
                .toList();
        if (creatable.isEmpty()) {
            done.accept(true);
        } else {
            services.catalog().keep(creatable, loop, done);
        }
    }

    private void delete(ToGateway.Delete delete, Confirmation confirmation, boolean isLogged, int bytes) {
        if (!admit(delete.request(), bytes, null)) {
            return;
        }
        Answer<Integer> done = answer(delete.request(), bytes, id -> {
            Runnable reply = () -> caller.send(new ToProcess.Done(delete.request()));
            if (frames.shares().get(id) == null) {
                reply.run();
            } else {
                // The process drops its copy at the answer, and should have had the share's last commits by then.
                frames.afterFrame(services.routes().clock().now(), () -> {
                    frames.tellOfDeletions();
                    reply.run();
                });
            }
        });
        if (delete.share() == 0) {
            deleteAbsent(delete.absentName(), confirmation, done);
            return;
        }
        services.catalog().findByIds(List.of(delete.share()), loop, done.after(found -> {
            Problem forbidden = Rights.lackingOnFound(caller.identity(), Right.ADMIN, found);
            if (forbidden != null) {
                done.fail(forbidden);
            } else if (found.isEmpty()) {
                frames.tellOfDeleted(List.of(delete.share()), found);
                done.accept(delete.share());
            } else {
                if (!isLogged) {
                    services.accessLog()
                            .onDeletion(caller.identity(), address, found.get(0).name());
                }
                services.catalog().delete(found.get(0), confirmation, loop, done);
            }
        }));
    }

    /** Whoever could not have created the share has no order to call off. */
    private void deleteAbsent(String name, Confirmation confirmation, Answer<Integer> done) {
        if (name.length() <= Shares.MAX_NAME_BYTES && caller.identity().may(Right.WRITE, name)) {
            services.catalog().deleteAbsent(name, confirmation, loop, done);
        } else {
            done.accept(0);
        }
    }

    private void admin(Admin admin, Confirmation confirmation, int bytes) {
        Problem forbidden = caller.identity().isAdmin()
                ? null
                : new Problem(Code.FORBIDDEN, "an operator's command takes the admin right on every share");
        if (admit(admin.request(), bytes, forbidden)) {
            Answer<String> answer = answer(
                    admin.request(), bytes, result -> caller.send(new ToProcess.AdminReply(admin.request(), result)));
            services.catalog().admin(admin.command(), admin.arguments(), confirmation, loop, answer);
        }
    }

    /** Takes room for the request, or fails it. One that is admitted must get its {@link #answer}. */
    private boolean admit(int request, int bytes, @Nullable Problem problem) {
        if (problem == null && account.tryTake(bytes)) {
            return true;
        }
        fail(request, problem != null ? problem : new Problem(Code.OVERLOADED, "too many requests are under way"));
        return false;
    }

    private <T> Answer<T> answer(int request, int bytes, Consumer<T> reply) {
        return Answer.of(
                value -> {
                    account.giveBack(bytes);
                    if (!caller.isClosed()) {
                        reply.accept(value);
                    }
                },
                problem -> {
                    account.giveBack(bytes);
                    fail(request, problem);
                });
    }

    private void fail(int request, Problem problem) {
        caller.send(new ToProcess.Failed(request, problem));
    }
}
