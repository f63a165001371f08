// Three places for the rows that miss a cache, under the same drifting Zipf traffic. All use direct I/O, and check every row.
//
//   g++ -O2 -std=c++20 compare.cpp -lrocksdb -o compare && ./compare FOLDER log|in-place|rocksdb SECONDS
//
// The table and the batch are an eighth of the main job's. The cache holds a quarter of the rows, and every step writes what it reads.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <chrono>
#include <cmath>
#include <cstring>
#include <random>
#include <thread>
#include <utility>

using std::vector;
constexpr uint32_t FEATURES = 26, OWN = 150000, ROWS = FEATURES * OWN, EXAMPLES = 800, FRAMES = ROWS / 4, NONE = ~0u;
struct Row { uint32_t id, writes, rest[30]; };
struct Store {
    virtual void read(vector<Row>& rows) = 0;  // Each has its id.
    virtual void write(vector<Row>& rows) = 0;
    virtual ~Store() = default;
};

struct File {
    int fd;
    aio_context_t context = 0;
    char* buffer = (char*)aligned_alloc(4096, 64 << 20);
    vector<iocb> queue;
    File(std::string folder) : fd(open(folder.c_str(), O_TMPFILE | O_RDWR | O_DIRECT, 0600)) { assert(fd > 0 && !syscall(SYS_io_setup, 128, &context)); }
    void add(int op, size_t at, size_t offset, size_t bytes) {
        queue.push_back({.aio_lio_opcode = uint16_t(op), .aio_fildes = uint32_t(fd), .aio_buf = uint64_t(buffer + at), .aio_nbytes = bytes, .aio_offset = int64_t(offset)});
    }
    void run() {
        io_event events[128];
        for (size_t sent = 0, done = 0; done < queue.size();) {
            vector<iocb*> some;
            while (sent < queue.size() && sent - done < 128) some.push_back(&queue[sent++]);
            assert(syscall(SYS_io_submit, context, some.size(), some.data()) == long(some.size()));
            done += syscall(SYS_io_getevents, context, 1, 128, events, nullptr);
        }
        queue.clear();
    }
};

// Each row has one place. Four share a sector, so a write must first read it.
struct InPlace : Store, File {
    using File::File;
    bool is_filled = false;
    void pass(vector<Row>& rows, bool writes) {
        vector<uint32_t> sectors;
        for (auto& row : rows) sectors.push_back(row.id / 4);
        std::sort(sectors.begin(), sectors.end());
        sectors.erase(std::unique(sectors.begin(), sectors.end()), sectors.end());
        auto all = [&](int op) { for (size_t at = 0; at < sectors.size(); at++) add(op, at * 512, sectors[at] * 512ul, 512); run(); };
        if (is_filled) all(IOCB_CMD_PREAD);
        for (auto& row : rows) {
            Row& held = ((Row*)buffer)[(std::lower_bound(sectors.begin(), sectors.end(), row.id / 4) - sectors.begin()) * 4 + row.id % 4];
            writes ? held = row : row = held;
        }
        if (!is_filled) add(IOCB_CMD_PWRITE, 0, sectors[0] * 512ul, sectors.size() * 512), run();
        else if (writes) all(IOCB_CMD_PWRITE);
        is_filled |= rows.back().id == ROWS - 1;
    }
    void read(vector<Row>& rows) override { pass(rows, false); }
    void write(vector<Row>& rows) override { pass(rows, true); }
};

// Rows are appended in segments, and found by an index in memory. The emptiest segment is cleaned once the file is 1.5 tables.
struct Log : Store, File {
    using File::File;
    static constexpr uint32_t EACH = 8192, SEGMENTS = ROWS / EACH * 3 / 2;
    vector<uint32_t> place = vector<uint32_t>(ROWS, NONE), live = vector<uint32_t>(SEGMENTS);
    vector<Row> open;
    uint32_t head = 0;
    void read(vector<Row>& rows) override {
        for (size_t at = 0; at < rows.size(); at++)
            if (place[rows[at].id] / EACH != head) add(IOCB_CMD_PREAD, at * 512, place[rows[at].id] / 4 * 512ul, 512);
        run();
        for (size_t at = 0; at < rows.size(); at++) {
            uint32_t it = place[rows[at].id];
            rows[at] = it / EACH == head ? open[it % EACH] : ((Row*)buffer)[at * 4 + it % 4];
        }
    }
    void append(Row row) {
        if (place[row.id] != NONE) live[place[row.id] / EACH]--;
        place[row.id] = head * EACH + open.size(), live[head]++, open.push_back(row);
    }
    void write(vector<Row>& rows) override {
        for (auto& row : rows) {
            append(row);
            if (open.size() < EACH) continue;
            memcpy(buffer, open.data(), EACH * 128), add(IOCB_CMD_PWRITE, 0, head * 128ul * EACH, EACH * 128), run(), open.clear();
            head = std::min_element(live.begin(), live.end()) - live.begin();
            if (!live[head]) continue;
            add(IOCB_CMD_PREAD, 0, head * 128ul * EACH, EACH * 128), run();
            for (uint32_t at = 0; at < EACH; at++)
                if (Row it = ((Row*)buffer)[at]; place[it.id] == head * EACH + at) append(it);
        }
    }
    void age() {  // A short run would otherwise never clean.
        std::mt19937 random;
        for (uint32_t batch = 0; batch < ROWS / 1000; batch++) {
            vector<Row> rows(1000);
            for (auto& row : rows) row.id = random() % ROWS;
            write(rows);
        }
    }
};

struct Rocks : Store {
    std::unique_ptr<rocksdb::DB> db;
    Rocks(std::string folder) {
        rocksdb::Options options;
        rocksdb::BlockBasedTableOptions table;
        table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10)), table.no_block_cache = true, table.block_size = 1024;
        options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
        options.create_if_missing = options.use_direct_reads = options.use_direct_io_for_flush_and_compaction = true;
        options.compression = rocksdb::kNoCompression, options.write_buffer_size = 16 << 20, options.IncreaseParallelism(4);
        rocksdb::DestroyDB(folder + "/db", options);
        assert(rocksdb::DB::Open(options, folder + "/db", &db).ok());
    }
    void read(vector<Row>& rows) override {
        vector<std::jthread> threads;
        for (size_t first = 0; first < rows.size(); first += 32)
            threads.emplace_back([&, first] {
                size_t count = std::min(32ul, rows.size() - first);
                uint32_t ids[32];
                rocksdb::Slice keys[32];
                rocksdb::PinnableSlice values[32];
                rocksdb::Status statuses[32];
                for (size_t at = 0; at < count; at++) ids[at] = __builtin_bswap32(rows[first + at].id), keys[at] = {(char*)&ids[at], 4};
                db->MultiGet({}, db->DefaultColumnFamily(), count, keys, values, statuses);
                for (size_t at = 0; at < count; at++) memcpy(&rows[first + at], values[at].data(), 128);
            });
    }
    void write(vector<Row>& rows) override {
        rocksdb::WriteBatch batch;
        rocksdb::WriteOptions options;
        options.disableWAL = true;
        for (auto& row : rows) {
            uint32_t id = __builtin_bswap32(row.id);
            batch.Put({(char*)&id, 4}, {(char*)&row, 128});
        }
        assert(db->Write(options, &batch).ok());
    }
};

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
double cores() {
    rusage it;
    getrusage(RUSAGE_SELF, &it);
    return it.ru_utime.tv_sec + it.ru_stime.tv_sec + 1e-6 * (it.ru_utime.tv_usec + it.ru_stime.tv_usec);
}

int main(int, char** arguments) {
    std::string folder = arguments[1], kind = arguments[2];
    std::unique_ptr<Store> store(kind == "log" ? (Store*)new Log(folder) : kind == "in-place" ? (Store*)new InPlace(folder) : new Rocks(folder));
    for (uint32_t first = 0; first < ROWS; first += 10000) {
        vector<Row> rows(10000);
        for (uint32_t at = 0; at < 10000; at++) rows[at].id = first + at;
        store->write(rows);
    }
    if (kind == "log") ((Log*)store.get())->age();
    if (kind == "rocksdb") ((Rocks*)store.get())->db->CompactRange({}, nullptr, nullptr);
    vector<uint32_t> frame_of(ROWS, NONE), row_of(FRAMES, NONE), writes(ROWS), seen(ROWS);
    vector<uint8_t> uses(FRAMES);
    std::mt19937_64 random;
    std::uniform_real_distribution<> draw(pow(OWN + 0.5, -0.1), pow(1.5, -0.1) + 0.1);
    uint32_t hand = 0, steps = 0, misses = 0;
    double began = 0, used = 0, in_store = 0;
    // The cache is warmed without the store, and then takes its rows to be as they were first written.
    for (uint32_t step = 1; !began || now() - began < atof(arguments[3]); step++) {
        if (step == 1500) began = now(), used = cores();
        vector<Row> wanted, evicted;
        for (uint32_t at = 0; at < EXAMPLES * FEATURES; at++) {
            uint64_t rank = uint64_t(pow(draw(random), -10) - 0.5) + 10 * (1000000 - step);
            uint32_t row = rank * 2654435761 % OWN + at % FEATURES * OWN;
            if (std::exchange(seen[row], step) == step) continue;
            if (frame_of[row] != NONE) {
                uses[frame_of[row]] = std::min(uses[frame_of[row]] + 1, 3);
            } else {
                for (; uses[hand]; hand = (hand + 1) % FRAMES) uses[hand]--;
                if (uint32_t old = row_of[hand]; old != NONE) frame_of[old] = NONE, evicted.push_back({old, writes[old]});
                frame_of[row_of[hand] = row] = hand, hand = (hand + 1) % FRAMES, wanted.push_back({row});
            }
            writes[row] += began > 0;
        }
        if (!began) continue;
        double start = now();
        vector<Row> ids = wanted;
        store->write(evicted), store->read(wanted);
        for (size_t at = 0; at < ids.size(); at++) assert(wanted[at].id == ids[at].id && wanted[at].writes + 1 == writes[ids[at].id]);
        in_store += now() - start, steps++, misses += wanted.size();
    }
    printf("%s: %u misses a step, %.0f misses a second, %.1f core-us each\n", kind.c_str(), misses / steps, misses / in_store, 1e6 * (cores() - used) / misses);
}
