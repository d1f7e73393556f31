-- A membership that a role has granted through its ADMIN option depends on that option.
CREATE ROLE grantors_group
    CREATE ROLE
CREATE ROLE grantors_first
    CREATE ROLE
CREATE ROLE grantors_second
    CREATE ROLE
CREATE ROLE grantors_third
    CREATE ROLE
CREATE ROLE grantors_fourth
    CREATE ROLE
CREATE VIEW members AS SELECT DISTINCT member::regrole::text AS member FROM pg_auth_members WHERE roleid::regrole::text = 'grantors_group' ORDER BY 1
    CREATE VIEW
GRANT grantors_group TO grantors_first WITH ADMIN OPTION
    GRANT ROLE
SET ROLE grantors_first
    SET
GRANT grantors_group TO grantors_second WITH ADMIN OPTION
    GRANT ROLE
SET ROLE grantors_second
    SET
GRANT grantors_group TO grantors_third, grantors_fourth
    GRANT ROLE
GRANT grantors_group TO grantors_second
    GRANT ROLE
SELECT set_config('role', 'none', false)
    none
BEGIN
    BEGIN
REVOKE ADMIN OPTION FOR grantors_group FROM grantors_first CASCADE
    REVOKE ROLE
TABLE members
    grantors_first
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
GRANT grantors_group TO grantors_fourth
    GRANT ROLE
REVOKE grantors_group FROM grantors_first CASCADE
    REVOKE ROLE
TABLE members
    grantors_fourth
ROLLBACK
    ROLLBACK
REVOKE INHERIT OPTION FOR grantors_group FROM grantors_first
    REVOKE ROLE
SET ROLE grantors_second
    SET
REVOKE grantors_group FROM grantors_third
    REVOKE ROLE
SELECT set_config('role', 'none', false)
    none
TABLE members
    grantors_first
    grantors_fourth
    grantors_second
DROP ROLE grantors_group, grantors_first, grantors_second, grantors_third, grantors_fourth
    DROP ROLE
