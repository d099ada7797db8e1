package viewsync;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Where a member stands in its group, for any thread to ask. */
final class Standing {
  private View view;
  private String address;
  // Why it cannot send, or null if it can.
  private String problem = "it has not connected yet";

  synchronized View view() {
    return view;
  }

  synchronized String address() {
    return address;
  }

  synchronized void enter(View view, String address) {
    this.view = view;
    this.address = address;
  }

  synchronized void serve() {
    problem = null;
    notifyAll();
  }

  synchronized void lose(String why) {
    problem = why;
  }

  /** Returns whether it was in a view. */
  synchronized boolean exit(String why) {
    final boolean wasInView = view != null;
    enter(null, null);
    problem = why;
    return wasInView;
  }

  synchronized View await(Duration timeout) throws InterruptedException, TimeoutException {
    long began = System.nanoTime();
    while (problem != null) {
      long leftNanos = TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - began);
      if (leftNanos <= 0) {
        throw new TimeoutException(problem);
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return view;
  }
}
