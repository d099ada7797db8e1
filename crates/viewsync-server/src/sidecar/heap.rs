//! Giving freed memory back to the system.
//!
//! glibc returns only the top of its heap. After a burst of large messages one small allocation up
//! there keeps all of the burst resident: 7.6 MiB was held for 1.6 MiB in use.

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(5);

/// Never returns.
pub async fn keep_trimmed() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        #[allow(unsafe_code)]
        // SAFETY: it takes no pointer, locks each arena, and releases only pages that are free.
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
