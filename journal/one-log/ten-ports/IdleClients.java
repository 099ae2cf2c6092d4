import dev.hawser.Hawser;

/** Keeps two shares open at each of so many local gateways, from a first port on. */
public class IdleClients {
    public static void main(String[] args) throws InterruptedException {
        for (int gateway = 0; gateway < Integer.parseInt(args[1]); gateway++) {
            Hawser hawser = Hawser.connect("127.0.0.1:" + (Integer.parseInt(args[0]) + gateway));
            hawser.create("yard/" + gateway);
            hawser.create("berth");
        }
        System.out.println("ready");
        Thread.sleep(Long.MAX_VALUE);
    }
}
