package viewsync;

/** One of the library's threads. Others wait for it, so it must never wait for the group. */
final class Worker extends Thread {
  Worker(String group, String job, Runnable work) {
    super(work, "viewsync " + group + " " + job);
  }
}
