# Expired temporary credentials were never reloaded on MinIO

Found by an independent tester (a model). Every process got 403 `InvalidAccessKeyId` until it was restarted, although the credentials file had a new key.

**Cause.** Only Amazon's codes for an expired token caused a refresh.

**Fix.** Any 403 reloads the credentials, at most once a second, and the request is retried if they have changed.

**Cost.** A 403 may wait for one reload.

**Test.** `TestRefusedKeyIsReplacedIfTheChainHasAnother`.
