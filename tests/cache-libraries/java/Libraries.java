import io.lettuce.core.RedisClient;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.support.caching.CacheAccessor;
import io.lettuce.core.support.caching.ClientSideCaching;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.redisson.Redisson;
import org.redisson.api.RateType;
import org.redisson.api.RedissonClient;
import org.redisson.api.options.LocalCachedMapOptions;
import org.redisson.config.Config;
import org.springframework.context.ApplicationListener;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.RedisIndexedSessionRepository;
import org.springframework.session.data.redis.RedisSessionRepository;
import org.springframework.session.data.redis.config.annotation.web.http.EnableRedisHttpSession;
import org.springframework.session.data.redis.config.annotation.web.http.EnableRedisIndexedHttpSession;
import org.springframework.session.events.AbstractSessionEvent;

/** Redisson, Spring Session, and Lettuce's near cache. Run with -ea. */
public class Libraries {
  @EnableRedisHttpSession
  static class PlainSessions {}

  @EnableRedisIndexedHttpSession
  static class IndexedSessions {}

  public static void main(String[] args) {
    Servers.runAndExit(
        () -> {
          var clients = Servers.PORTS.stream().map(Libraries::redisson).toList();
          aLockKeepsOthersOut(clients);
          aRateLimiterAdmitsItsLimit(clients);
          aLocalMapIsToldOfAWrite(clients);
          aNearCacheIsToldOfAWrite();
          aSessionIsShared(
              spring(PlainSessions.class, 0).getBean(RedisSessionRepository.class),
              spring(PlainSessions.class, 1).getBean(RedisSessionRepository.class));
          indexedSessionsAreFoundAndTheirEndsAreHeard();
        });
  }

  static RedissonClient redisson(int port) {
    var config = new Config();
    config.useSingleServer().setAddress(Servers.url(port));
    return Redisson.create(config);
  }

  static void aLockKeepsOthersOut(List<RedissonClient> clients) {
    var lock = clients.get(0).getLock("lock");
    assert lock.tryLock() && lock.tryLock() && lock.getHoldCount() == 2;
    assert !clients.get(1).getLock("lock").tryLock();
    lock.unlock();
    lock.unlock();

    var threads = Executors.newCachedThreadPool();
    long began = System.nanoTime();
    clients.stream()
        .map(client -> CompletableFuture.runAsync(() -> countUnderLock(client), threads))
        .toList()
        .forEach(CompletableFuture::join);
    assert clients.get(0).getAtomicLong("count").get() == 60 && !lock.isLocked();
    assert System.nanoTime() - began < 25e9 : "a waiter was not woken, and sat out a lease of 30 s";
  }

  static void countUnderLock(RedissonClient client) {
    for (int n = 0; n < 20; n++) {
      client.getLock("lock").lock();
      client.getAtomicLong("count").set(client.getAtomicLong("count").get() + 1);
      client.getLock("lock").unlock();
    }
  }

  static void aRateLimiterAdmitsItsLimit(List<RedissonClient> clients) {
    var limiters = clients.stream().map(client -> client.getRateLimiter("limit")).toList();
    assert limiters.get(0).trySetRate(RateType.OVERALL, 25, Duration.ofMinutes(10));
    assert IntStream.range(0, 60).filter(n -> limiters.get(n % 3).tryAcquire()).count() == 25;
  }

  static void aLocalMapIsToldOfAWrite(List<RedissonClient> clients) throws Exception {
    var options = LocalCachedMapOptions.<String, Integer>name("prices");
    var maps = clients.stream().map(client -> client.getLocalCachedMap(options)).toList();
    for (int n = 0; n < 3; n++) {
      Integer price = 50 + n;
      maps.get(n).put("A1", price);
      for (var map : maps) {
        Servers.until(() -> price.equals(map.get("A1")) && map.cachedValues().contains(price));
      }
    }
  }

  static void aNearCacheIsToldOfAWrite() throws Exception {
    var writer = RedisClient.create(Servers.url(Servers.PORTS.get(0))).connect().sync();
    for (int port : Servers.PORTS) {
      var kept = new ConcurrentHashMap<String, String>();
      var connection = RedisClient.create(Servers.url(port)).connect();
      var near = ClientSideCaching.enable(CacheAccessor.forMap(kept), connection, TrackingArgs.Builder.enabled());
      writer.set("price:" + port, "50");
      Servers.until(() -> near.get("price:" + port).equals("50") && !kept.isEmpty());
      writer.set("price:" + port, "60");
      Servers.until(() -> near.get("price:" + port).equals("60"));
    }
  }

  static AnnotationConfigApplicationContext spring(Class<?> sessions, int server) {
    var context = new AnnotationConfigApplicationContext();
    context.register(sessions);
    context.registerBean(
        LettuceConnectionFactory.class, () -> new LettuceConnectionFactory(Servers.HOST, Servers.PORTS.get(server)));
    context.refresh();
    return context;
  }

  /** Returns the id that the session had when it was deleted. */
  static <S extends Session> String aSessionIsShared(SessionRepository<S> one, SessionRepository<S> other) {
    S made = one.createSession();
    made.setAttribute("basket", List.of("A1", "A2"));
    one.save(made);

    S found = other.findById(made.getId());
    String afterLogin = found.changeSessionId();
    other.save(found);
    assert one.findById(made.getId()) == null;
    assert one.findById(afterLogin).getAttribute("basket").equals(List.of("A1", "A2"));

    one.deleteById(afterLogin);
    assert other.findById(afterLogin) == null;
    return afterLogin;
  }

  static void indexedSessionsAreFoundAndTheirEndsAreHeard() throws Exception {
    Set<String> heard = ConcurrentHashMap.newKeySet();
    var listening = spring(IndexedSessions.class, 2);
    listening.addApplicationListener(
        (ApplicationListener<?>) event -> {
          if (event instanceof AbstractSessionEvent it) heard.add(it.getClass().getSimpleName() + it.getSessionId());
        });
    var one = spring(IndexedSessions.class, 1).getBean(RedisIndexedSessionRepository.class);
    var other = listening.getBean(RedisIndexedSessionRepository.class);

    String deleted = aSessionIsShared(one, other);
    Servers.until(() -> heard.contains("SessionDeletedEvent" + deleted));

    String lasting = logIn(one, Duration.ofMinutes(10)), brief = logIn(one, Duration.ofSeconds(2));
    Servers.until(() -> heard.contains("SessionExpiredEvent" + brief));
    assert heard.contains("SessionCreatedEvent" + lasting);
    assert other.findByPrincipalName("ann").keySet().equals(Set.of(lasting));
  }

  static <S extends Session> String logIn(SessionRepository<S> sessions, Duration idle) {
    S session = sessions.createSession();
    session.setAttribute(FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, "ann");
    session.setMaxInactiveInterval(idle);
    sessions.save(session);
    return session.getId();
  }
}
