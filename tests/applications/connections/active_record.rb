require "active_record"

class Task < ActiveRecord::Base; end

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Base.connection.create_table(:tasks) do |table|
  table.string :title, default: "untitled"
  table.timestamps
end
Task.create!
p Task.where(title: "untitled").pluck(:id, :title)
