import java.util.List;
import java.util.concurrent.Callable;

/** The three servers of the group, which are also its sentinels. */
class Servers {
  static final String HOST = "127.0.0.1";
  static final List<Integer> PORTS = List.of(7000, 7001, 7002);

  interface Test {
    void run() throws Exception;
  }

  /** Ends the program with the test, whatever threads its clients have left. */
  static void runAndExit(Test test) {
    try {
      test.run();
    } catch (Throwable failure) {
      failure.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  static String url(int port) {
    return "redis://" + HOST + ":" + port;
  }

  static void until(Callable<Boolean> test) throws Exception {
    for (long began = System.nanoTime(); !test.call(); Thread.sleep(20)) {
      assert System.nanoTime() - began < 30e9 : "it did not happen in time";
    }
  }
}
