openapi: 3.1.0
info:
  title: Tenure Admin API
  version: "1"
  description: Every controller serves this API, and a follower forwards calls to the leader.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
security:
  - adminToken: []

paths:
  /v1/databases:
    post:
      operationId: createDatabase
      summary: Create a stopped database, empty or as a branch that has another's data, size and settings
      requestBody: &new_database
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewDatabase" } } }
      responses:
        "201": &database
          description: The database
          content: { application/json: { schema: { $ref: "#/components/schemas/Database" } } }
        default: &error { $ref: "#/components/responses/Error" }
    get:
      operationId: listDatabases
      summary: List databases
      parameters:
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: cursor, in: query, schema: &string { type: string } }
        - { name: search, in: query, description: "Text that the name contains, in any letter case", schema: *string }
        - { name: state, in: query, schema: { $ref: "#/components/schemas/DatabaseState" } }
        - name: sort
          in: query
          description: Numbers are in descending order, with ties in name order
          schema:
            type: string
            default: name
            enum: [name, running_request_count, requests_per_second, cpu_percent, data_size_bytes,
              awake_time_ms, cpu_time_us, storage_byte_hours]
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                properties:
                  databases: { type: array, items: { $ref: "#/components/schemas/Database" } }
                  next_cursor: &optional_string { type: [string, "null"] }
        default: *error
  /v1/databases/{name}:
    parameters: [&name { name: name, in: path, required: true, schema: *string }]
    get:
      operationId: getDatabase
      summary: Show a database
      responses: &database_responses { "200": *database, default: *error }
    patch:
      operationId: updateDatabase
      summary: Change settings
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/Settings" } } }
      responses: *database_responses
    delete:
      operationId: deleteDatabase
      summary: Delete a database that has no session
      responses: &empty_responses { "204": { description: Done }, default: *error }
  /v1/databases/{name}/password:
    parameters: [*name]
    post:
      operationId: rotatePassword
      summary: Replace the password, keeping open sessions
      responses: *database_responses
  /v1/databases/{name}/stop:
    parameters: [*name]
    post:
      operationId: stopDatabase
      summary: Stop a database that has no session
      responses: *database_responses
  /v1/databases/{name}/suspend:
    parameters: [*name]
    post:
      operationId: suspendDatabase
      summary: Close a database's sessions with 57P01, stop it, and refuse logins
      responses: *database_responses
  /v1/databases/{name}/resume:
    parameters: [*name]
    post:
      operationId: resumeDatabase
      summary: Let clients connect to a suspended database again
      responses: *database_responses
  /v1/databases/{name}/handoffs:
    parameters: [*name]
    post:
      operationId: requestHandoff
      summary: Move the writer. Without size or node, to another node of the same size
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                size: &size { $ref: "#/components/schemas/Size" }
                node: *string
                session_state: &session_state { type: string, enum: [pin, migrate] }
      responses:
        "202": &handoff
          description: The handoff
          content: { application/json: { schema: { $ref: "#/components/schemas/Handoff" } } }
        default: *error
    get:
      operationId: listHandoffs
      summary: List the last 16 handoffs, newest first
      responses:
        "200":
          description: The handoffs
          content:
            application/json:
              schema:
                type: object
                properties:
                  handoffs: { type: array, items: { $ref: "#/components/schemas/Handoff" } }
        default: *error
  /v1/databases/{name}/handoffs/{id}:
    parameters: [*name, &integer_id { name: id, in: path, required: true, schema: &integer { type: integer } }]
    get:
      operationId: getHandoff
      summary: Show a handoff and its blockers
      responses: &handoff_responses { "200": *handoff, default: *error }
    delete:
      operationId: cancelHandoff
      summary: Cancel a handoff whose new term is not elected
      responses: *handoff_responses
  /v1/databases/{name}/sessions:
    parameters: [*name]
    get:
      operationId: listSessions
      summary: List sessions and what they pin
      responses:
        "200":
          description: The sessions
          content:
            application/json:
              schema:
                type: object
                properties:
                  sessions: { type: array, items: { $ref: "#/components/schemas/Session" } }
                  unreachable_gateways: &strings { type: array, items: *string }
        default: *error
  /v1/databases/{name}/sessions/{id}:
    parameters: [*name, &string_id { name: id, in: path, required: true, schema: *string }]
    delete:
      operationId: terminateSession
      summary: Close a session with 57P01
      responses: *empty_responses
  /v1/databases/{name}/statements:
    parameters: [*name]
    get:
      operationId: listStatements
      summary: List the 500 statements with the most total time, without their values
      responses:
        "200":
          description: The statements
          content:
            application/json:
              schema:
                type: object
                properties:
                  statements:
                    type: array
                    items:
                      type: object
                      properties:
                        query: *string
                        call_count: { type: integer }
                        total_time_ms: { type: number }
                        row_count: { type: integer }
                        running_count: { type: integer }
                  unreachable_gateways: *strings
        default: *error
  /v1/databases/{name}/load:
    parameters: [*name]
    get:
      operationId: getLoad
      summary: List the last hour's samples of the load, oldest first
      responses:
        "200":
          description: The samples, and the leader's time
          content:
            application/json:
              schema:
                type: object
                properties:
                  time_us: { type: integer }
                  samples:
                    type: array
                    items:
                      type: object
                      properties:
                        time_us: { type: integer }
                        duration_ms: { type: integer }
                        size: { $ref: "#/components/schemas/Size" }
                        requests_per_second: &number { type: number }
                        latency_ms: *number
                        latency_ms_by_cause:
                          type: object
                          properties: { cpu: *number, queue: *number, locks: *number, pages: *number, log: *number }
        default: *error
  /v1/databases/{name}/events:
    parameters: [*name]
    get:
      operationId: listEvents
      summary: List the recent events, newest first
      responses:
        "200":
          description: The events
          content:
            application/json:
              schema:
                type: object
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      properties:
                        time_us: { type: integer }
                        kind: { type: string, enum: [wake, stop, handoff, failover, stall, restore] }
                        reason: *string
                        duration_ms: { type: [integer, "null"] }
                        blockers: { type: array, items: { $ref: "#/components/schemas/PinReason" } }
        default: *error
  /v1/operator-logins:
    post:
      operationId: createOperatorLogin
      summary: Create a login that can connect to every database for 15 minutes
      responses:
        "201":
          description: The login, and the addresses of the gateways that are up
          content:
            application/json:
              schema:
                type: object
                properties:
                  user: *string
                  password: *string
                  expires_at_us: { type: integer }
                  gateways: *strings
        default: *error
  /v1/databases/{name}/log:
    parameters: [*name]
    get:
      operationId: getLog
      summary: Show the log on each acceptor
      responses:
        "200":
          description: The acceptors
          content:
            application/json:
              schema:
                type: object
                properties:
                  acceptors: { type: array, items: { $ref: "#/components/schemas/AcceptorLog" } }
        default: *error
  /v1/databases/{name}/logins:
    parameters: [*name]
    post:
      operationId: createLogin
      summary: Add a login
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, access]
              properties:
                name: *string
                access: &access { type: string, enum: [read_only, read_write] }
      responses:
        "201":
          description: The login, with its password
          content:
            application/json:
              schema:
                type: object
                properties: { name: *string, user: *string, access: *access, password: *string, uri: *optional_string }
        default: *error
    get:
      operationId: listLogins
      summary: List the logins, the database's own first
      responses:
        "200":
          description: The logins
          content:
            application/json:
              schema:
                type: object
                properties:
                  logins:
                    type: array
                    items: { type: object, properties: { name: *string, user: *string, access: *access } }
        default: *error
  /v1/databases/{name}/logins/{login}:
    parameters: [*name, { name: login, in: path, required: true, schema: *string }]
    delete:
      operationId: deleteLogin
      summary: Delete a login, and close its sessions with 57P01
      responses: *empty_responses
  /v1/databases/{name}/restore:
    parameters: [*name]
    post:
      operationId: restoreDatabase
      summary: Close a database's sessions with 57P01, and return it to the state at lsn or timestamp_us
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, properties: { lsn: *integer, timestamp_us: *integer } }
      responses:
        "200":
          description: The database. A restore to previous_lsn undoes this one
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/DatabaseFields" }]
                properties: { restored_lsn: *integer, previous_lsn: *integer }
        default: *error
  /v1/databases/{name}/undelete:
    parameters: [*name]
    post:
      operationId: undeleteDatabase
      summary: Bring back the last deleted database of this name, within the grace period
      responses: *database_responses
  /v1/databases/{name}/snapshot:
    parameters: [*name]
    get:
      operationId: getSnapshot
      summary: Resolve a position in the history. By default, the newest
      parameters:
        - { name: lsn, in: query, schema: *integer }
        - { name: timestamp_us, in: query, schema: *integer }
      responses:
        "200":
          description: The position
          content:
            application/json:
              schema:
                type: object
                properties: { database_id: *integer, lsn: *integer, page_count: *integer }
        default: *error
  /v1/databases/{name}/pages:
    parameters: [*name]
    get:
      operationId: getPages
      summary: Read consecutive pages of a snapshot
      parameters:
        - { name: database_id, in: query, required: true, schema: *integer }
        - { name: lsn, in: query, required: true, schema: *integer }
        - &first_page { name: first, in: query, required: true, schema: { type: integer, minimum: 1 } }
        - { name: count, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 256 } }
      responses:
        "200": { description: Pages of 4096 bytes, content: &pages { application/octet-stream: {} } }
        default: *error
  /v1/imports:
    post:
      operationId: beginImport
      summary: Begin a database that is made from uploaded pages. It cannot have an ancestor
      requestBody: *new_database
      responses:
        "201": &import
          description: The import
          content: { application/json: { schema: { type: object, properties: { id: *integer } } } }
        default: *error
  /v1/imports/{id}:
    parameters: [*integer_id]
    get:
      operationId: getImport
      summary: Restart an import's timeout of 15 s
      responses: { "200": *import, default: *error }
    delete:
      operationId: abandonImport
      summary: Discard an import
      responses: *empty_responses
  /v1/imports/{id}/pages:
    parameters: [*integer_id]
    put:
      operationId: importPages
      summary: Upload consecutive pages, at most 8 MiB
      parameters: [*first_page]
      requestBody: { required: true, content: *pages }
      responses: *empty_responses
  /v1/imports/{id}/commit:
    parameters: [*integer_id]
    post:
      operationId: commitImport
      summary: Finish an import. Repeat the call while it answers 202
      responses: { "201": *database, "202": *import, default: *error }
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List nodes
      responses:
        "200":
          description: The nodes
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        default: *error
  /v1/nodes/{id}:
    parameters: [*string_id]
    delete:
      operationId: removeNode
      summary: Forget a node that is down and holds no database
      responses: *empty_responses
  /v1/nodes/{id}/drain:
    parameters: [*string_id]
    post:
      operationId: beginDrain
      summary: Move everything off a node
      requestBody:
        content: { application/json: { schema: { type: object, properties: { session_state: *session_state } } } }
      responses:
        "202": &node
          description: The node
          content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } }
        default: *error
    delete:
      operationId: endDrain
      summary: End a drain
      responses: { "200": *node, default: *error }
  /v1/nodes/{id}/replace:
    parameters: [*string_id]
    post:
      operationId: replaceProcess
      summary: Replace a gateway's process, keeping its sessions
      responses:
        "200":
          description: The pid of the new process, and the number of sessions left on the old one
          content:
            application/json:
              schema:
                type: object
                properties: { id: *string, pid: *integer, remaining_session_count: *integer }
        default: *error
  /v1/nodes/{id}/trust-disk:
    parameters: [*string_id]
    post:
      operationId: trustDisk
      summary: Make a restarted node stop waiting for its peers. An outdated disk then loses commits
      responses:
        "200":
          description: The node proceeds
          content: { application/json: { schema: { type: object, properties: { id: *string } } } }
        default: *error
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Show the settings and the version of the cluster
      responses: &cluster_responses
        "200":
          description: The cluster
          content:
            application/json:
              schema:
                type: object
                properties:
                  default_session_state: *session_state
                  default_isolation: &isolation { type: string, enum: [serializable, repeatable_read, read_committed] }
                  idle_lease_timeout_ms: &lease_timeout { type: integer, minimum: 0, maximum: 2147483647 }
                  version: *integer
                  available_version: { type: integer, description: The newest version that every node supports }
                  is_history_held: { type: boolean, description: Whether a restore of the catalog still keeps all history }
        default: *error
    patch:
      operationId: updateCluster
      summary: Set the policy, isolation level or idle lease timeout of every database that has none of its own
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: { default_session_state: *session_state, default_isolation: *isolation, idle_lease_timeout_ms: *lease_timeout }
      responses: *cluster_responses
  /v1/cluster/upgrade:
    post:
      operationId: upgradeCluster
      summary: Commit a cluster version, by default the newest that any node supports. It cannot be undone
      requestBody:
        content: { application/json: { schema: { type: object, properties: { version: *integer } } } }
      responses: *cluster_responses
  /v1/store-usage:
    get:
      operationId: getStoreUsage
      summary: Show each page server's object-store requests and bytes
      responses:
        "200":
          description: The usage since each page server's start, by node id. Null if it does not answer
          content:
            application/json:
              schema:
                type: object
                additionalProperties:
                  type: [object, "null"]
                  properties:
                    log_size: *integer
                    written_size: *integer
                    write_count: *integer
                    read_count: *integer
                    list_count: *integer
                    deleted_object_count: *integer
        default: *error
  /v1/catalog/backup:
    post:
      operationId: backUpCatalog
      summary: Return a backup of the catalog. Only the leader does, and others answer 421
      responses:
        "200":
          description: The backup
          content: { application/json: { schema: &backup { $ref: "#/components/schemas/Backup" } } }
        default: *error
  /v1/catalog/restore:
    post:
      operationId: restoreCatalog
      summary: Restore a backup into a catalog without databases
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [backup, acceptors]
              properties:
                backup: *backup
                acceptors: *strings
                skip_damaged:
                  type: boolean
                  description: Leave out the databases whose objects are missing or corrupt
                ignore_backup_nodes:
                  type: boolean
                  description: Neither add nor contact the nodes that the backup names
                trust_disks:
                  type: boolean
                  description: Declare that each acceptor without a record in the object store has the disk that it last ran on, and accept the loss of commits that only lost acceptors had
      responses:
        "200":
          description: What was restored
          content:
            application/json:
              schema:
                type: object
                properties:
                  epoch: *integer
                  acceptors: *strings
                  database_count: *integer
                  recovered_databases: *strings
                  deleted_databases: *strings
                  skipped_databases: *strings
                  dependent_databases: *strings
                  uncertain_databases: *strings
        default: *error
  /v1/catalog/release-history:
    post:
      operationId: releaseHistory
      summary: Let history expire again after a restore
      responses: *cluster_responses

components:
  securitySchemes:
    adminToken: { type: http, scheme: bearer }
  responses:
    Error:
      description: A refusal. After a 503 the call may have taken effect
      content:
        application/json:
          schema:
            type: object
            properties:
              error: { type: object, properties: { code: *string, message: *string } }
  schemas:
    Size: { type: string, enum: [small, medium, large] }
    DatabaseState: { type: string, enum: [stopped, starting, running, stopping, suspended] }
    PinReason: { type: string, enum: [temp_object, prepared_statement, pragma, open_transaction, advisory_lock] }
    Settings:
      type: object
      properties:
        idle_timeout_ms: { type: integer, minimum: 1, default: 300000 }
        session_state: { type: string, enum: [pin, migrate, default] }
        autoscale: { type: boolean, default: true }
        rebalance: { type: [boolean, "null"] }
        standby: { type: string, enum: [auto, "on", "off"], default: auto }
        max_sessions: { type: integer, minimum: 1, maximum: 1000000, default: 1000 }
        concurrency_control: { type: string, enum: [lock, hybrid, optimistic], default: hybrid }
        default_isolation: { type: string, enum: [serializable, repeatable_read, read_committed, default] }
        idle_lease_timeout_ms: { type: [integer, "null"], minimum: 0, maximum: 2147483647 }
        max_size_bytes: { type: [integer, "null"], minimum: 1 }
        statement_timeout_ms: { type: [integer, "null"], minimum: 1, maximum: 2147483647 }
        idle_in_transaction_timeout_ms: { type: [integer, "null"], minimum: 0, maximum: 2147483647, default: 30000 }
        retention_ms: { type: integer, default: 86400000 }
    NewDatabase:
      allOf: [&settings { $ref: "#/components/schemas/Settings" }]
      required: [name]
      properties:
        name: { type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_-]{0,62}$" }
        size: *size
        ancestor:
          type: object
          required: [name]
          properties: { name: *string, lsn: *integer, timestamp_us: *integer }
    Database:
      allOf: [{ $ref: "#/components/schemas/DatabaseFields" }]
      properties:
        password: { type: string, description: Only when it has just been generated }
    DatabaseFields:
      allOf: [*settings]
      properties:
        id: { type: integer, description: Never reused }
        first_id: { type: integer, description: "The id at its creation, which a restore in place or an undeletion keeps" }
        name: *string
        user: *string
        uri: *optional_string
        state: { $ref: "#/components/schemas/DatabaseState" }
        is_suspended: { type: boolean }
        size: *size
        node: *optional_string
        thread: { type: [integer, "null"] }
        standby_node: { type: [string, "null"] }
        notices: *strings
        term: *integer
        commit_lsn: *integer
        session_count: *integer
        running_request_count: { type: [integer, "null"], description: Requests that run or wait in the writer }
        requests_per_second: { type: [integer, "null"] }
        cpu_percent: { type: [number, "null"], description: "Of one thread, with unfinished requests" }
        data_size_bytes: { type: [integer, "null"] }
        awake_time_ms: &cumulative { type: integer, description: Since the database was created }
        cpu_time_us: *cumulative
        storage_byte_hours: *cumulative
        acceptors: *strings
        next_acceptors: { type: [array, "null"], items: *string }
        page_servers: *strings
        handoff: { oneOf: [{ $ref: "#/components/schemas/Handoff" }, { type: "null" }] }
        long_statements:
          type: array
          items:
            type: object
            properties:
              session_id: *string
              run_time_ms: *integer
              read_bytes: *integer
              changed_bytes: *integer
              commit_percent: { type: [integer, "null"] }
    Handoff:
      type: object
      properties:
        id: *integer
        state: { type: string, enum: [preparing, postponed, draining, completed, cancelled, failed] }
        requested_by: { type: string, enum: [operator, drain, autoscaler, link_fault] }
        reason:
          enum: [high_cpu, burst, cache_misses, quiet, peak_size, fixed_size, overloaded_thread, slow_host, writer_count, client_zone, null]
        size: *size
        from_node: *optional_string
        to_node: *optional_string
        blocked_by:
          type: array
          items:
            type: object
            properties: { session_id: *string, reason: &pin_reason { $ref: "#/components/schemas/PinReason" } }
        hint: *optional_string
        requested_at_us: *integer
        ended_at_us: { type: [integer, "null"] }
        phases:
          type: array
          description: The phases that have begun, in order
          items:
            type: object
            properties:
              name: { type: string, enum: [prepare, wait, drain, elect] }
              duration_ms: { type: number }
        thaw_count: *integer
        freeze_ms: { type: [number, "null"] }
        error: *optional_string
    Backup:
      type: object
      properties: { format_version: *integer, database_count: *integer, checksum: *integer, catalog: *string }
    Session:
      type: object
      properties:
        id: *string
        gateway: *string
        client_address: *string
        application_name: *string
        has_lease: { type: boolean }
        pins: { type: array, items: *pin_reason }
    AcceptorLog:
      type: object
      properties:
        id: *string
        is_reachable: { type: boolean }
        promised_term: &optional_integer { type: [integer, "null"] }
        flush_lsn: *optional_integer
        commit_lsn: *optional_integer
        trim_lsn: *optional_integer
        is_recovering: { type: [boolean, "null"] }
        stale_term_refusal_count: *optional_integer
    Node:
      type: object
      properties:
        id: *string
        role: { type: string, enum: [gateway, controller, compute, acceptor, page-server] }
        state: { type: string, enum: [up, recovering, draining, down] }
        is_leader: { type: boolean }
        size: { oneOf: [*size, { type: "null" }] }
        address: *string
        failure_domain: *optional_string
        database_count: *integer
        max_writer_count: *optional_integer
        session_count: *optional_integer
        is_accepting_sessions: { type: [boolean, "null"] }
        build: *optional_string
        versions:
          type: [object, "null"]
          description: The cluster versions that the build supports
          properties: { oldest: *integer, newest: *integer }
        notices: *strings
