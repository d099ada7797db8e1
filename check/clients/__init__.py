"""The programs that use the servers, and record what they sent and what came back."""
